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
 * Makes the children of parent equal to children. Unchanged nodes stay, so that a refresh preserves
 * focus, selection and scroll positions.
 * @param {Node} parent
 * @param {Node[]} children
 */
export function patchChildren(parent, children) {
  const existingChildren = [...parent.childNodes];
  children.forEach((child, index) => {
    const existing = existingChildren.at(index);
    if (!existing) {
      parent.appendChild(child);
    } else if (existing.cloneNode().isEqualNode(child.cloneNode())) {
      patchChildren(existing, [...child.childNodes]);
    } else {
      existing.replaceWith(child);
    }
  });
  existingChildren.slice(children.length).forEach((child) => child.remove());
}
