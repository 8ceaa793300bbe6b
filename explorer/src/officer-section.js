import {
  createCode,
  createControls,
  createElement,
  createErrorAlert,
  createFields,
  createGroup,
  createNote,
  createSection,
} from "./dom.js";
import { deleteKey, generateKey, importKeyFile, loadKey } from "./officer-key.js";

/** Shows the officer's key in this browser, or the ways to add one. */
export function createOfficerSection() {
  const [content, output] = [createGroup(), createGroup()];
  /** @type {import("./officer-key.js").OfficerKey | undefined} */
  let shownKey;
  let isChanging = false;

  async function showKey() {
    shownKey = await loadKey();
    content.replaceChildren(...(shownKey ? describeKey(shownKey) : createKeyForm()));
  }

  /** Returns the stored key, if it is the one that this section shows. */
  async function loadShownKey() {
    const key = await loadKey();
    if (key?.publicKey === shownKey?.publicKey && key?.officerId === shownKey?.officerId) return key;
    await showKey();
    throw new Error("Another tab has changed the officer's key, so nothing was done. Check the key, and try again.");
  }

  /** @param {() => Promise<unknown>} change */
  async function applyChange(change) {
    if (isChanging) return;
    isChanging = true;
    output.replaceChildren();
    try {
      await change();
      await showKey();
    } catch (error) {
      output.replaceChildren(createErrorAlert(error));
    }
    isChanging = false;
  }

  /** @param {import("./officer-key.js").OfficerKey} key */
  function describeKey({ officerId, publicKey }) {
    const button = createElement("button", { type: "button" }, "Remove the key");
    button.onclick = () =>
      confirm("A key that was created in this browser cannot be restored. Remove it?") &&
      applyChange(() => loadShownKey().then(deleteKey));
    return [createFields({ Officer: officerId, "Public key": createCode(publicKey) }), createControls(button)];
  }

  function createKeyForm() {
    const idInput = createElement("input", { required: true });
    const fileInput = createElement("input", { type: "file" });
    fileInput.onchange = () => {
      const file = fileInput.files?.[0];
      if (file) applyChange(() => importKeyFile(file)).then(() => (fileInput.value = ""));
    };
    const form = createElement(
      "form",
      { className: "controls" },
      createElement("label", {}, "Officer ID", idInput),
      createElement("button", {}, "Create a key"),
      createElement("label", {}, "Or import a key file", fileInput),
    );
    form.onsubmit = (event) => {
      event.preventDefault();
      applyChange(() => generateKey(idInput.value.trim()));
    };
    return [form];
  }

  applyChange(async () => {});
  const note =
    "The private key stays in this browser. The member's policy must list the officer ID with the public key.";
  return { element: createSection("Officer's key", content, output, createNote(note)), loadShownKey };
}
