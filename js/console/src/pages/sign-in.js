import { h } from "../lib/dom.js";
import { notice } from "../ui/parts.js";

/**
 * @param {string} refusal why the last token would not do, if there was one
 * @param {(token: string) => void} signIn
 */
export function signInPage(refusal, signIn) {
  // The pattern is what a header can carry: anything else could never be sent, and so never refused.
  const input = h("input", {
    type: "password",
    required: true,
    autocomplete: "off",
    pattern: "\\s*[!-~]+\\s*",
  });
  /** @param {Event} event */
  function submit(event) {
    event.preventDefault();
    signIn(input.value.trim());
  }
  return h(
    "form.card.sign-in",
    { onsubmit: submit },
    h("img", { src: "logo.svg", alt: "" }),
    h("h1", "Sign in to Shapeshift"),
    h(
      "p.muted",
      "This cluster needs a token with the admin scope. It is kept until this tab closes.",
    ),
    refusal && notice("bad", refusal),
    h("label", "Admin token", input),
    h("button.button.primary", "Sign in"),
    h("code.muted", "shapeshift token --subject you --admin"),
  );
}
