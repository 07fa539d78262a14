// Redraws by changing only what differs, so that a reader's focus and selection stay.

const keyOf = (node) => node.dataset?.key;

/** Makes the children of `parent` equal to `wanted`. Nodes with the same `data-key` are kept. */
export function morphChildren(parent, wanted) {
  const keys = new Set(wanted.map(keyOf));
  for (const old of [...parent.childNodes]) if (keyOf(old) && !keys.has(keyOf(old))) old.remove();
  const byKey = new Map([...parent.childNodes].filter(keyOf).map((it) => [keyOf(it), it]));
  let old = parent.firstChild;
  for (const node of wanted) {
    const kept = byKey.get(keyOf(node));
    byKey.delete(keyOf(node));
    if (kept && kept !== old) {
      // Moving a node drops its focus, so those before a focused one make way instead.
      if (kept.contains(document.activeElement)) while (old.parentNode) kept.previousSibling.remove();
      else parent.insertBefore(kept, old);
      old = kept;
    }
    if (old?.nodeName === node.nodeName && keyOf(old) === keyOf(node)) {
      morph(old, node);
      old = old.nextSibling;
    } else {
      parent.insertBefore(node, old);
    }
  }
  while (old?.nextSibling) old.nextSibling.remove();
  old?.remove();
}

/** Runs `redraw`. If that removes what had the focus, the nearest control in `root` gets it. */
export function keepingFocus(root, redraw) {
  const around = [];
  for (let it = document.activeElement; root.contains(it); it = it.parentNode) around.push(it);
  redraw();
  if (around.length === 0 || around[0].isConnected) return;
  const nearest = around.filter((it) => it.isConnected).map((it) => it.querySelector("a, button")).find(Boolean);
  (nearest ?? root).focus({ preventScroll: true });
}

function morph(old, node) {
  if (node.nodeType === Node.TEXT_NODE) {
    if (old.data !== node.data) old.data = node.data;
    return;
  }
  for (const name of old.getAttributeNames()) if (!node.hasAttribute(name)) old.removeAttribute(name);
  for (const { name, value } of node.attributes) {
    if (old.getAttribute(name) !== value) old.setAttribute(name, value);
  }
  old.onclick = node.onclick;
  morphChildren(old, [...node.childNodes]);
}
