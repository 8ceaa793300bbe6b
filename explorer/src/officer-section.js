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

  /** @param {() => Promise<unknown>} change */
  async function applyChange(change) {
    output.replaceChildren();
    try {
      await change();
      const key = await loadKey();
      content.replaceChildren(...(key ? describeKey(key) : createKeyForm()));
    } catch (error) {
      output.replaceChildren(createErrorAlert(error));
    }
  }

  /** @param {import("./officer-key.js").OfficerKey} key */
  function describeKey({ officerId, publicKey }) {
    const button = createElement("button", { type: "button" }, "Remove the key");
    button.onclick = () =>
      confirm("A key that was created in this browser cannot be restored. Remove it?") && applyChange(deleteKey);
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
  return createSection("Officer's key", content, output, createNote(note));
}
