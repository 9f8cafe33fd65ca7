// Text that was typed and could not be saved. Its user can copy it, save it later, or discard it.

import { useDatabase, useQuery, useRecord, useSpace, useStatus } from "@shapeshift-sync/react";
import { PencilOff } from "lucide-react";
import { useContext, useEffect, useSyncExternalStore } from "react";
import { CHANGED, DraftsContext, type Unsaved } from "./drafts";
import { Job } from "./Job";

/** How often to ask about an inspection that has left, or a field of another version. No sync shows their erasure. */
const ASK_MS = 60_000;

export function useUnsaved() {
  const drafts = useContext(DraftsContext);
  return useSyncExternalStore(drafts.subscribe, drafts.unsaved);
}

export function UnsavedTexts() {
  const [drafts, all] = [useContext(DraftsContext), useUnsaved()];
  const isAtRisk = useSyncExternalStore(drafts.subscribe, drafts.isAtRisk);
  return (
    <>
      {isAtRisk && (
        <li className="at-risk">
          <PencilOff />
          <p>This tablet has no room for what you type. Keep the page open until it is saved.</p>
        </li>
      )}
      {all.map((draft) => (
        <UnsavedText key={draft.key} draft={draft} />
      ))}
    </>
  );
}

function UnsavedText({ draft }: { draft: Unsaved }) {
  const { key, space, shown, label, text, problem } = draft;
  const [drafts, db, status] = [useContext(DraftsContext), useDatabase(), useStatus()];
  const { inspections } = useSpace(space);
  const live = useRecord(inspections, shown.id);
  const [deleted] = useQuery(inspections, { where: { id: shown.id }, deleted: true });
  const record = live ?? deleted;
  const isOfThisVersion = draft.version === db.version;
  const mayBeErased = text !== undefined && (!record || !isOfThisVersion);
  const shouldAsk = mayBeErased && status === "synced";
  useEffect(() => {
    if (!shouldAsk) return undefined;
    const ask = () => void drafts.blankIfErased(key);
    ask();
    const timer = setInterval(ask, ASK_MS);
    return () => clearInterval(timer);
  }, [drafts, key, shouldAsk]);
  const maySave = live && draft.values && isOfThisVersion && problem !== CHANGED;
  return (
    <li className="unsaved">
      <PencilOff />
      <p>
        <Job space={space} id={shown.id} />
        <b>Not saved. {problem}</b>
        {text === undefined ? label : `${label}: ${text || "nothing"}`}
      </p>
      {maySave && <button onClick={() => drafts.retry(draft)}>Save it now</button>}
      <button onClick={() => drafts.discard(key)}>Discard</button>
    </li>
  );
}
