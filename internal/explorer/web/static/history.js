// Keeps the view of each recent history entry, so that Back and Forward restore its focus, selection and scroll.

const MAX_SAVED_VIEWS = 16;

/** @type {Map<number, () => void>} Maps the ID of a history entry to the function that restores its view. */
const savedViews = new Map();
let currentEntryId = NaN;
/** @type {HTMLElement | undefined} Following a link clears document.activeElement before hashchange fires. */
let activatedLink;

document.addEventListener("click", ({ target, detail: clickCount }) => {
  // Focus pauses a table, so Back restores it only for a keyboard user.
  activatedLink = (clickCount === 0 && target instanceof Element && target.closest("a")) || undefined;
});
history.scrollRestoration = "manual";

/**
 * Call this before switchView. The result moves the keyboard's focus to the same control of the next view, once that has
 * loaded. The first and the last page each lack one paging link, so the other stands in for it.
 * @param {HTMLElement} viewElement
 */
export function captureFocus(viewElement) {
  const focused = activatedLink ?? viewElement.querySelector(":focus-visible");
  let pendingId = focused?.id;
  return () => {
    if (pendingId && document.activeElement === document.body) {
      const control = document.getElementById(pendingId) ?? (focused?.closest(".paging") && viewElement.querySelector(".paging a"));
      /** @type {HTMLElement | null | undefined} */ (control)?.focus({ preventScroll: true });
    }
    pendingId = undefined;
  };
}

/**
 * Saves the contents of viewElement, and replaces them by those of the current history entry or, for a new
 * entry, by placeholder.
 * @param {HTMLElement} viewElement
 * @param {Node} placeholder
 */
export function switchView(viewElement, placeholder) {
  savedViews.delete(currentEntryId);
  savedViews.set(currentEntryId, captureView(viewElement));
  [...savedViews.keys()].slice(0, -MAX_SAVED_VIEWS).forEach((entryId) => savedViews.delete(entryId));
  activatedLink = undefined;

  // A counter would repeat the IDs of the entries from before a reload.
  currentEntryId = history.state ?? Math.random();
  history.replaceState(currentEntryId, "");
  const restoreView = savedViews.get(currentEntryId);
  if (restoreView) {
    restoreView();
  } else {
    viewElement.replaceChildren(placeholder);
    scrollTo(0, 0);
  }
}

/** @param {HTMLElement} viewElement */
function captureView(viewElement) {
  const children = [...viewElement.childNodes];
  const focused = activatedLink ?? document.querySelector(":focus-visible");
  const offsets = [document.documentElement, ...viewElement.querySelectorAll(".table")].map((element) => ({ element, top: element.scrollTop }));
  const { anchorNode, anchorOffset, focusNode, focusOffset } = /** @type {Selection} */ (getSelection());
  return () => {
    viewElement.replaceChildren(...children);
    if (anchorNode && focusNode && viewElement.contains(anchorNode)) {
      getSelection()?.setBaseAndExtent(anchorNode, anchorOffset, focusNode, focusOffset);
    }
    if (focused instanceof HTMLElement) {
      focused.focus({ preventScroll: true });
    }
    offsets.forEach(({ element, top }) => element.scrollTo({ top }));
  };
}
