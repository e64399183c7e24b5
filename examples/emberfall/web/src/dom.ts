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

/** What a line of text is made of. A name is a part of its own, from `nameTag`. */
export type Phrase = (Node | string)[];

/**
 * A player's name, in a box that it cannot reach out of. A `bdi` alone would not do: a name can
 * end the isolation with U+2069 or U+2029. See the style sheet.
 */
export const nameTag = (name: string) => make("bdi", name);

export function button(label: string, act: () => unknown): HTMLButtonElement {
  const element = make("button", label);
  element.addEventListener("click", act);
  return element;
}

/** Leaves the same text alone, so that a screen reader does not announce it again. */
export function setText(element: HTMLElement, ...text: Phrase): void {
  if (element.textContent !== make("span", ...text).textContent) element.replaceChildren(...text);
}

/** Makes a double click on it, or Enter pressed twice in its form, count once. */
export function ignoreRepeats(target: HTMLElement): void {
  const REPEAT_MS = 400;
  let last = Number.NEGATIVE_INFINITY;
  const judge = (event: MouseEvent) => {
    if (event.detail > 1 || (event.detail === 0 && event.timeStamp - last < REPEAT_MS)) {
      event.preventDefault();
      event.stopImmediatePropagation();
    }
    last = event.timeStamp;
  };
  target.addEventListener("click", judge, { capture: true });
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
