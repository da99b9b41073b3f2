import { type StringKey, translate } from "../strings.ts";

/** A string becomes a text node, so a name is never markup. */
export type Child = Node | string | false | undefined;

type Attributes = Record<string, string | boolean | undefined>;

function fillElement<Kind extends Element>(element: Kind, attributes: Attributes, children: Child[]): Kind {
  for (const [name, value] of Object.entries(attributes)) {
    if (value !== undefined && value !== false) element.setAttribute(name, value === true ? "" : value);
  }
  element.append(...children.filter((child): child is Node | string => Boolean(child)));
  return element;
}

export function createElement<Tag extends keyof HTMLElementTagNameMap>(
  tag: Tag,
  attributes: Attributes = {},
  ...children: Child[]
): HTMLElementTagNameMap[Tag] {
  return fillElement(document.createElement(tag), attributes, children);
}

export function createSVG(viewBox: string, path: string, attributes: Attributes): SVGElement {
  const namespace = "http://www.w3.org/2000/svg";
  return fillElement(document.createElementNS(namespace, "svg"), { viewBox, ...attributes }, [
    fillElement(document.createElementNS(namespace, "path"), { d: path }, []),
  ]);
}

const iconPaths = {
  call: "M5 4h4l1.5 4.5-2 1.5a12 12 0 0 0 5.5 5.5l1.5-2L20 15v4l-1.5 1.5C10 20 4 14 3.5 5.5z",
  back: "M14 5l-7 7 7 7",
  contacts: "M12 4a4 4 0 1 0 0 8 4 4 0 0 0 0-8M4 21c0-8 16-8 16 0",
  history: "M12 3a9 9 0 1 0 0 18 9 9 0 0 0 0-18M12 7v5l4 2",
  settings: "M4 6h16M4 12h16M4 18h16M9 4v4M16 10v4M8 16v4",
  microphone: "M9 6a3 3 0 0 1 6 0v5a3 3 0 0 1-6 0zM5 11a7 7 0 0 0 14 0M12 18v3",
};

export function createIcon(name: keyof typeof iconPaths): SVGElement {
  return createSVG("0 0 24 24", iconPaths[name], { class: `icon icon-${name}`, "aria-hidden": "true" });
}

export function createControl(attributes: Attributes, handleClick: () => unknown, ...children: Child[]): HTMLButtonElement {
  const button = createElement("button", { type: "button", ...attributes }, ...children);
  button.onclick = handleClick;
  return button;
}

/** The key of its label is also the button's ID. */
export function createButton(
  key: StringKey,
  handleClick: () => unknown,
  style?: "primary" | "danger" | "plain",
  icon?: SVGElement,
): HTMLButtonElement {
  return createControl({ id: key, class: style }, handleClick, icon, translate(key));
}

export function createText(key: StringKey, values?: Record<string, string | number>): HTMLParagraphElement {
  return createElement("p", {}, translate(key, values));
}

/** The key of its label is also the input's name. The browser is asked neither to store nor to check what is typed. */
export function createField(key: StringKey, attributes: Attributes = {}, values?: Record<string, number>): HTMLLabelElement {
  const input = createElement("input", { id: key, name: key, required: true, dir: "auto", autocomplete: "off", spellcheck: "false", ...attributes });
  return createElement("label", {}, translate(key, values), input);
}

export function createForm(submitKey: StringKey, handleSubmit: (fields: FormData) => unknown, ...fields: Child[]): HTMLFormElement {
  const form = createElement("form", {}, ...fields, createElement("button", { id: submitKey, class: "primary" }, translate(submitKey)));
  form.onsubmit = (event) => {
    event.preventDefault();
    handleSubmit(new FormData(form));
  };
  return form;
}

export function createTitle(...children: Child[]): HTMLHeadingElement {
  return createElement("h1", { tabindex: "-1" }, ...children);
}

/** Keeps the direction of a name from affecting the text around it. */
export function createName(name: string): HTMLElement {
  return createElement("bdi", {}, name);
}

/** Replaces only the children that differ, so that the others keep their focus and what the user has typed. */
export function updateChildren(parent: Element, children: Element[]): void {
  const focusedID = document.activeElement?.id;
  const unused = Array.from(parent.children);
  const updated = children.map((child) => {
    const index = unused.findIndex((existing) => existing.isEqualNode(child));
    return index < 0 ? child : (unused.splice(index, 1)[0] as Element);
  });
  for (const child of unused) child.remove();
  updated.forEach((child, index) => {
    if (parent.children[index] !== child) parent.insertBefore(child, parent.children[index] ?? null);
  });
  if (focusedID) document.getElementById(focusedID)?.focus({ preventScroll: true });
}
