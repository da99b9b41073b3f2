/** A source of typed events. `Events` maps each name to the arguments of its listeners. */
export class Emitter<Events extends Record<string, unknown[]>> {
  readonly #target = new EventTarget();

  /** Adds a listener, which `signal` removes. */
  on<Name extends keyof Events & string>(name: Name, listener: (...values: Events[Name]) => void, signal?: AbortSignal): void {
    this.#target.addEventListener(name, (event) => listener(...(event as CustomEvent<Events[Name]>).detail), { signal });
  }

  protected emit<Name extends keyof Events & string>(name: Name, ...values: Events[Name]): void {
    this.#target.dispatchEvent(new CustomEvent(name, { detail: values }));
  }
}
