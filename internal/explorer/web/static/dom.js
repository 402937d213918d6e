// DOM construction. A string always becomes a text node, never markup.

/** @typedef {Node | string} Content */

/**
 * @param {string} tagName
 * @param {Record<string, string | number>} attributes
 * @param {...Content} children
 */
export function createElement(tagName, attributes, ...children) {
  return fillElement(document.createElement(tagName), attributes, children);
}

/** @type {typeof createElement} */
export function createSvgElement(tagName, attributes, ...children) {
  return fillElement(document.createElementNS("http://www.w3.org/2000/svg", tagName), attributes, children);
}

/**
 * @param {Element} element
 * @param {Record<string, string | number>} attributes
 * @param {Content[]} children
 */
function fillElement(element, attributes, children) {
  for (const [name, value] of Object.entries(attributes)) {
    element.setAttribute(name, String(value));
  }
  element.append(...children);
  return element;
}

/**
 * Makes the children of parent equal to children, and keeps every node that has a counterpart, so that a refresh
 * preserves focus, selection and scroll positions. Counterparts have the same name and data-key, in order.
 * @param {Node} parent
 * @param {Node[]} children
 */
export function patchChildren(parent, children) {
  const unmatched = indexByKey([...parent.childNodes]);
  /** @type {Node[]} */
  const patched = [];
  for (const [key, child] of indexByKey(children)) {
    const existing = unmatched.get(key);
    unmatched.delete(key);
    if (existing) {
      patchNode(existing, child);
    }
    patched.push(existing ?? child);
  }
  // New rows would push the row that the user is working with off the page, so only the cells change.
  if (parent instanceof HTMLTableSectionElement && parent.toggleAttribute("data-paused", isInUse(parent))) {
    return;
  }
  unmatched.forEach((child) => parent.removeChild(child));
  let next = parent.firstChild;
  for (const child of patched) {
    if (child === next) {
      next = next.nextSibling;
    } else {
      parent.insertBefore(child, next);
    }
  }
}

/** @param {Node[]} nodes */
function indexByKey(nodes) {
  /** @type {Map<string, number>} */
  const counts = new Map();
  return new Map(
    nodes.map((node) => {
      const key = `${node.nodeName} ${node instanceof Element ? node.getAttribute("data-key") : ""}`;
      counts.set(key, (counts.get(key) ?? 0) + 1);
      return [`${key} ${counts.get(key)}`, node];
    }),
  );
}

/**
 * @param {Node} existing
 * @param {Node} replacement
 */
function patchNode(existing, replacement) {
  // The height range and the cursor of a paused table must stay those of its rows.
  const describedRows = existing instanceof Element && existing.hasAttribute("data-describes-table") && existing.parentElement?.querySelector("tbody");
  if (describedRows && isInUse(describedRows)) {
    return;
  }
  if (existing instanceof Element && replacement instanceof Element) {
    existing.getAttributeNames().filter((name) => !replacement.hasAttribute(name)).forEach((name) => existing.removeAttribute(name));
    for (const { name, value } of replacement.attributes) {
      if (existing.getAttribute(name) !== value) {
        existing.setAttribute(name, value);
      }
    }
    patchChildren(existing, [...replacement.childNodes]);
  } else if (existing.nodeValue !== replacement.nodeValue) {
    existing.nodeValue = replacement.nodeValue;
  }
}

/** @param {Element} element */
function isInUse(element) {
  const selection = getSelection();
  return element.matches(":has(:focus-visible)") || Boolean(selection && !selection.isCollapsed && selection.containsNode(element, true));
}
