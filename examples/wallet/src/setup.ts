// Creates or restores the key. The recovery words are never stored.

import { generateMnemonic, restoreSeed } from "@proofrelay/client/mnemonic";
import { createElement, getElement, handleClick, handleSubmit } from "./dom.ts";
import { encryptKey } from "./encrypted-key.ts";
import type { Store } from "./store.ts";

export function showSetup(store: Store): void {
  const welcome = getElement("welcome", HTMLElement);
  const form = getElement("setup", HTMLFormElement);
  let newMnemonic: string | undefined;
  const showForm = (mnemonic?: string) => {
    newMnemonic = mnemonic;
    form.reset();
    getElement("words", HTMLElement).replaceChildren(...(mnemonic?.split(" ") ?? []).map((word) => createElement("li", "", word)));
    // The browser validates only the enabled fields.
    for (const [id, isHidden] of [["backup", !mnemonic], ["restore", !!mnemonic]] as const) Object.assign(getElement(id, HTMLFieldSetElement), { hidden: isHidden, disabled: isHidden });
    [welcome.hidden, form.hidden] = [true, false];
    const title = getElement("setup-title", HTMLElement);
    title.textContent = mnemonic ? "Back up your new key" : "Restore your key";
    title.focus();
  };
  handleClick("start-create", () => showForm(generateMnemonic()));
  handleClick("start-restore", () => showForm());
  handleClick("cancel-setup", () => {
    [welcome.hidden, form.hidden] = [false, true];
    getElement("start-create", HTMLElement).focus();
  });
  handleSubmit(form, async () => {
    const seed = restoreSeed(newMnemonic ?? getElement("mnemonic", HTMLTextAreaElement).value);
    const [password, repeated] = ["new-password", "repeated-password"].map((id) => getElement(id, HTMLInputElement).value);
    if (password !== repeated) throw new Error("the two passwords differ");
    // A browser may otherwise evict the database when its disk is full.
    void navigator.storage.persist();
    await store.addKey(await encryptKey(seed, password));
    form.reset();
  });
  welcome.hidden = false;
}
