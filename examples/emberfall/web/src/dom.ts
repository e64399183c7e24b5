/** Building the page. Strings only ever become text nodes. */

export function byId<E extends HTMLElement = HTMLElement>(id: string): E {
  const found = document.getElementById(id);
  if (!found) throw new Error(`the page has no #${id}`);
  return found as E;
}

export function make<T extends keyof HTMLElementTagNameMap>(
  tag: T,
  ...children: (Node | string)[]
) {
  const element = document.createElement(tag);
  element.append(...children);
  return element;
}

export function button(label: string, act: () => unknown): HTMLButtonElement {
  const element = make("button", label);
  element.addEventListener("click", act);
  return element;
}

/** Leaves the same text alone, so that a screen reader does not announce it again. */
export function setText(element: HTMLElement, text: string): void {
  if (element.textContent !== text) element.textContent = text;
}

export function onSubmit(form: HTMLFormElement, act: (fields: FormData) => unknown): void {
  form.addEventListener("submit", (event) => {
    event.preventDefault();
    act(new FormData(form));
  });
}

export function penFor(canvas: HTMLCanvasElement): CanvasRenderingContext2D {
  const pen = canvas.getContext("2d");
  if (!pen) throw new Error("this browser cannot draw on a canvas");
  return pen;
}
