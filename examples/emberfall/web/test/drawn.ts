/** What a reader sees of an element, which its text alone does not say. */

/**
 * Runs in the page. Gives the characters that take up room, from the left of the top line to the
 * right of the last. It leaves out those beyond the element's edge, and the text of `omitted`.
 */
export function asDrawn(element: Element, omitted = ""): string {
  const edge = element.getBoundingClientRect().right;
  const boxes: { letter: string; box: DOMRect }[] = [];
  const walker = document.createTreeWalker(element, NodeFilter.SHOW_TEXT);
  for (let node = walker.nextNode(); node; node = walker.nextNode()) {
    const text = node.textContent ?? "";
    const from = omitted ? text.indexOf(omitted) : -1;
    for (let at = 0; at < text.length; at++) {
      if (from >= 0 && at >= from && at < from + omitted.length) continue;
      const range = new Range();
      range.setStart(node, at);
      range.setEnd(node, at + 1);
      const box = range.getBoundingClientRect();
      if (box.width > 0 && box.right <= edge + 1) boxes.push({ letter: text.charAt(at), box });
    }
  }
  const lineOrder = (a: DOMRect, b: DOMRect) =>
    Math.abs(a.top - b.top) > a.height / 2 ? a.top - b.top : 0;
  boxes.sort((a, b) => lineOrder(a.box, b.box) || a.box.left - b.box.left);
  return boxes.map(({ letter }) => letter).join("");
}
