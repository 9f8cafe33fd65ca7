// The notes that a device has, wherever their edits are: unsaved, in the queue, among the rejected or in the history.

import { entry } from "../base/data.js";
import { keptNotes, type NotedEdit } from "../store/history.js";
import { QUEUE, REJECTED, SPACES, type WrittenEdit } from "../store/layout.js";
import { isHold, isOwn } from "../store/queue.js";
import type { SpaceView } from "../view/space-view.js";

/** By the rows of the queue and of the rejected edits, which never change. */
const notesByEdit = new WeakMap<WrittenEdit, NotedEdit[]>();

/** Returns the user's edits that have notes and that the device still keeps, in the order in which they were made. */
export function notedEdits({ rows, replica }: SpaceView): NotedEdit[] {
  const notesOf = (key: string, edit: WrittenEdit, state: { stands: boolean; isHeld?: boolean }) =>
    entry(notesByEdit, edit, () => {
      const { user, writer, seq, version, ops } = edit;
      return ops.flatMap(({ note }) =>
        note ? { key, user, writer, seq, version, note, ...state } : [],
      );
    });
  const stored = [
    ...[...rows.all(SPACES).keys()].flatMap((space) => keptNotes(rows, space)),
    ...[...rows.all(REJECTED)].flatMap(([key, edit]) =>
      notesOf(key, edit, { stands: !!edit.reapplied, isHeld: isHold(edit) }),
    ),
    ...[...rows.all(QUEUE)].flatMap(([key, edit]) =>
      notesOf(key, edit, { stands: !!edit.applied || !(edit.quiet || edit.aside) }),
    ),
  ];
  const unsaved = [...replica.pending.all()]
    .filter(({ op, layer }) => op.note && !layer.key)
    .sort((a, b) => a.stamp.position - b.stamp.position)
    .map(({ layer, op }) => ({
      ...layer,
      key: "",
      user: replica.user,
      note: op.note!,
      stands: true,
    }));
  return [...stored.sort((a, b) => +a.key - +b.key), ...unsaved].filter((edit) =>
    isOwn(edit, replica.user),
  );
}
