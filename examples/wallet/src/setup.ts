// Creates or restores the key. The recovery words are never stored.

import { generateMnemonic, restoreSeed } from "@proofrelay/client/mnemonic";
import { createElement, getElement, handleClick, handleSubmit } from "./dom.ts";
import { encryptKey } from "./encrypted-key.ts";
import type { Store } from "./store.ts";

const CHECKED_WORD_COUNT = 3;
const STEP_TITLES = { backup: "Back up your new key", check: "Check your backup", restore: "Restore your key" };

type Step = keyof typeof STEP_TITLES;

export function showSetup(store: Store): void {
  const welcome = getElement("welcome", HTMLElement);
  const form = getElement("setup", HTMLFormElement);
  // A page load has one set of words, so that a backup stays valid when the user goes back.
  const words = generateMnemonic().split(" ");
  let step: Step = "backup";
  let wordInputs = new Map<number, HTMLInputElement>();
  const showStep = (nextStep: Step) => {
    step = nextStep;
    form.reset();
    // The check reads the backup, so it hides the words.
    getElement("words", HTMLElement).replaceChildren(...(step === "backup" ? words : []).map((word) => createElement("li", "", word)));
    if (step === "check") wordInputs = showWordInputs(words.length);
    // The browser validates only the enabled fields.
    const visibleIds = step === "backup" ? [step] : [step, "passwords"];
    for (const fieldset of form.querySelectorAll("fieldset")) fieldset.hidden = fieldset.disabled = !visibleIds.includes(fieldset.id);
    getElement("submit-setup", HTMLElement).textContent = step === "backup" ? "Continue" : "Open the wallet";
    [welcome.hidden, form.hidden] = [true, false];
    const title = getElement("setup-title", HTMLElement);
    title.textContent = STEP_TITLES[step];
    title.focus();
  };
  const storeKey = async () => {
    for (const [index, { value }] of step === "check" ? wordInputs : []) {
      if (value.trim().toLowerCase() !== words[index]) throw new Error(`word ${index + 1} is wrong, so your backup would not restore this key. Go back and compare all ${words.length} words`);
    }
    const seed = restoreSeed(step === "check" ? words.join(" ") : getElement("mnemonic", HTMLTextAreaElement).value);
    const [password, repeated] = ["new-password", "repeated-password"].map((id) => getElement(id, HTMLInputElement).value);
    if (password !== repeated) throw new Error("the two passwords differ");
    // A browser may otherwise evict the database when its disk is full.
    void navigator.storage.persist();
    await store.addKey(await encryptKey(seed, password));
    form.reset();
  };
  handleClick("start-create", () => showStep("backup"));
  handleClick("start-restore", () => showStep("restore"));
  handleClick("cancel-setup", () => {
    if (step === "check") {
      showStep("backup");
      return;
    }
    [welcome.hidden, form.hidden] = [false, true];
    getElement("start-create", HTMLElement).focus();
  });
  handleSubmit(form, async () => {
    if (step === "backup") showStep("check");
    else await storeKey();
  });
  welcome.hidden = false;
}

/** Asks for random words, and returns their inputs by index. Each call draws anew, so going back to copy three words does not pass. */
function showWordInputs(wordCount: number): Map<number, HTMLInputElement> {
  const indexes = new Set<number>();
  while (indexes.size < CHECKED_WORD_COUNT) indexes.add(Math.floor(Math.random() * wordCount));
  const inputs = new Map([...indexes].sort((first, second) => first - second).map((index) => [index, createElement("input", "")]));
  for (const input of inputs.values()) Object.assign(input, { required: true, autocomplete: "off", autocapitalize: "none", spellcheck: false });
  getElement("checked-words", HTMLElement).replaceChildren(...[...inputs].map(([index, input]) => createElement("label", "", `Word ${index + 1}`, input)));
  return inputs;
}
