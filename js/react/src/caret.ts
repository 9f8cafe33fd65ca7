// React puts the caret at the end of a controlled input whenever its text changes other than by
// typing. So somebody else's change to a record would throw its reader out of their sentence.

interface TextInput {
  value: string;
  readOnly: boolean;
  disabled: boolean;
  isConnected: boolean;
  selectionStart: number | null;
  selectionEnd: number;
  selectionDirection: string;
  setSelectionRange(start: number, end: number, direction: string): void;
}

/** How much of the text before the caret is looked for, when the text around it has changed. */
const CONTEXT = 32;
const COMPOSING_CHECK_MS = 100;

/** React Native has no document. */
const focused = (): TextInput | undefined =>
  Reflect.get(globalThis, "document")?.activeElement as never;

/** Tells React of a change. If that alters the focused input, its caret stays by the same words. */
export function keepingCaret(onChange: () => void): void {
  const input = focused();
  if (typeof input?.selectionStart !== "number") return onChange();
  const { value, selectionStart: start, selectionEnd: end, selectionDirection: direction } = input;
  onChange();
  // By then React has rendered, and the browser has not yet painted.
  void Promise.resolve().then(() => {
    if (input !== focused() || input.value === value) return;
    const move = (offset: number) => follow(offset, value, input.value);
    input.setSelectionRange(move(start), move(end), direction);
  });
}

/**
 * Calls `begin` when an input method starts to compose a word, and its result afterwards. For React to set the
 * input's text meanwhile would leave the provisional letters in it. Returns a way to stop.
 */
export function whileComposing(begin: () => () => void): () => void {
  const document = Reflect.get(globalThis, "document");
  const open = new Set<() => void>();
  let input: TextInput | undefined;
  let typed: string | undefined;
  let watch: ReturnType<typeof setInterval> | undefined;
  const type = () => (typed = input?.value);
  // A browser drops the word, with no event, if a script changes the input.
  const check = () => {
    if (input!.value !== typed || input!.readOnly || input!.disabled || !input!.isConnected) end();
  };
  const start = ({ target }: { target: unknown }) => {
    input = target as TextInput;
    type();
    watch ??= setInterval(check, COMPOSING_CHECK_MS);
    open.add(begin());
  };
  // In some browsers the last letters come just after this event.
  const end = () => {
    for (const done of open) setTimeout(done);
    open.clear();
    clearInterval(watch);
    watch = undefined;
  };
  const listeners = Object.entries({
    compositionstart: start,
    input: type,
    compositionend: end,
    focusout: end,
  });
  for (const [type, listener] of listeners) document?.addEventListener(type, listener, true);
  return () => {
    for (const [type, listener] of listeners) document?.removeEventListener(type, listener, true);
    end();
  };
}

const endsWord = (text: string, at: number) =>
  /^\S(\s|$)/.test(text.slice(Math.max(at - 1, 0), at && at + 1));

/** Returns the place in a new text that stands for a place in the old one. */
export function follow(offset: number, before: string, after: string): number {
  const [head, tail] = [before.slice(0, offset), before.slice(offset)];
  // Somebody who has typed "a" must not find themselves inside a colleague's "about".
  const suits = (at: number) => !endsWord(before, offset) || endsWord(after, at);
  if (after.startsWith(head) && suits(offset)) return offset;
  if (after.endsWith(tail) && tail !== "") return after.length - tail.length;
  for (let length = CONTEXT; length >= 1; length /= 2) {
    const [context, found] = [head.slice(-length), [] as number[]];
    for (let at = -1; (at = after.indexOf(context, at + 1)) >= 0;) found.push(at + context.length);
    found.sort((a, b) => Math.abs(a - offset) - Math.abs(b - offset));
    const nearest = found.find(suits);
    if (nearest !== undefined) return nearest;
  }
  return Math.min(offset, after.length);
}
