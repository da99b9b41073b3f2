/** It covers a double tap, and the time in which a user can no longer stop a tap that was meant for the previous buttons. */
const guardMillis = 700;

/** Ignores a tap or mouse click on a button that may have just appeared or moved under the finger. A keyboard has no such risk. */
export class TapGuard {
  readonly #root: HTMLElement;
  /** The tab bar is fixed, so it does not move with the content. */
  readonly #tabs = { layout: "", changeTime: 0 };
  readonly #content = { layout: "", changeTime: 0 };

  constructor(root: HTMLElement) {
    this.#root = root;
    root.addEventListener("click", (event) => this.#handleClick(event), { capture: true });
  }

  /** Call it after each change of the children. */
  recordLayout(): void {
    for (const [area, selector] of [
      [this.#tabs, "nav"],
      [this.#content, "button, aside, li"],
    ] as const) {
      const parts = Array.from(this.#root.querySelectorAll<HTMLElement>(selector), ({ id, dataset, tagName }) => id || dataset.address || tagName);
      if (area.layout !== String(parts)) Object.assign(area, { layout: String(parts), changeTime: performance.now() });
    }
  }

  #handleClick(event: MouseEvent): void {
    const button = (event.target as Element).closest("button");
    const isByPointer = event.detail > 0;
    if (!button || !isByPointer || event.timeStamp >= (button.closest("nav") ? this.#tabs : this.#content).changeTime + guardMillis) return;
    event.preventDefault();
    event.stopPropagation();
  }
}
