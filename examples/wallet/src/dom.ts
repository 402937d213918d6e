// The page builds every element here, from text nodes. Its policy makes the browser refuse to parse any string as HTML.

import { RejectionError, UnavailableError } from "@proofrelay/client";

export function getElement<Type extends HTMLElement>(id: string, type: new () => Type): Type {
  const element = document.getElementById(id);
  if (!(element instanceof type)) throw new Error(`the page has no ${type.name} with id ${id}`);
  return element;
}

export function createElement<Tag extends keyof HTMLElementTagNameMap>(tag: Tag, className: string, ...children: (Node | string)[]): HTMLElementTagNameMap[Tag] {
  const element = document.createElement(tag);
  element.className = className;
  element.append(...children);
  return element;
}

/** Replaces only the children that differ, so that a selection survives and a screen reader announces only changes. */
export function updateChildren(parent: Element, children: Element[]): void {
  const current = [...parent.children];
  if (current.length !== children.length) parent.replaceChildren(...children);
  else for (const [index, child] of children.entries()) if (!child.isEqualNode(current[index])) current[index].replaceWith(child);
}

export function handleClick(id: string, listener: () => void): void {
  getElement(id, HTMLButtonElement).addEventListener("click", listener);
}

/** Runs one call of submit at a time, and shows its error in form. */
export function handleSubmit(form: HTMLFormElement, submit: () => Promise<void>): void {
  form.addEventListener("reset", () => showError(form, ""));
  form.addEventListener("submit", (event) => {
    event.preventDefault();
    if (form.ariaBusy === "true") return;
    form.ariaBusy = "true";
    showError(form, "");
    submit().catch((error: unknown) => showError(form, describeError(error))).finally(() => (form.ariaBusy = "false"));
  });
}

export function showError(form: HTMLFormElement, message: string): void {
  form.querySelector(".error")?.replaceChildren(message);
}

/** Returns a sentence for the user. */
export function describeError(error: unknown): string {
  if (error instanceof UnavailableError || (error instanceof DOMException && error.name === "TimeoutError")) return "The network does not answer. Nothing was sent, so try again.";
  const message = error instanceof RejectionError ? error.message.slice(`${error.code}: `.length) : (error as Error).message;
  // The page has no way to confirm an unusual payment.
  return `${capitalize(message.replace(/; set confirmUnusual .*/, ""))}.`;
}

export function capitalize(text: string): string {
  return text.charAt(0).toUpperCase() + text.slice(1);
}
