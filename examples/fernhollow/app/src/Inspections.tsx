import { useCount, useDatabase, usePending, useQuery, useRecord } from "@shapeshift-sync/react";
import { useSearch } from "@shapeshift-sync/react/search";
import { BadgeCheck, Forward, Plus, Trash2 } from "lucide-react";
import {
  useContext,
  useState,
  useSyncExternalStore,
  type ComponentType,
  type UIEvent,
} from "react";
import { CrewContext, crewName, useCrew, useObjection } from "./crew";
import { Text } from "./forms/fields";
import { labelOf } from "./words";

/** The list grows by this many rows each time that it is scrolled to its end. */
const PAGE = 30;

export interface Selection {
  selected: string;
  select(id: string): void;
}

/** The list and the open inspection. Only `Form` differs from one version to the next. */
export function Inspections(props: Selection & { Form: ComponentType<{ id: string }> }) {
  const { Form, selected, select } = props;
  const { inspections } = useCrew();
  const current = useRecord(inspections, selected);
  const [deleted] = useQuery(inspections, { where: { id: selected }, deleted: true });
  return (
    <div className="inspections">
      <List selected={selected} select={select} />
      {current ? (
        <article key={selected}>
          <div className="title">
            <Text
              label="Title"
              value={current.title}
              shown={current}
              toValues={(title) => ({ title })}
            />
          </div>
          <Untranslated id={selected} />
          <Form id={selected} />
          <Actions id={selected} approved={current.status === "done"} />
        </article>
      ) : deleted ? (
        <p className="absent">
          This inspection was deleted.
          <button onClick={() => inspections.restore(selected)}>Restore it</button>
        </p>
      ) : (
        <p className="absent">This inspection is with another crew, or has not arrived yet.</p>
      )}
    </div>
  );
}

/** A field that this version cannot read looks empty, so the form says what another version has there. */
function Untranslated({ id }: { id: string }) {
  const [db, { inspections }] = [useDatabase(), useCrew()];
  const read = () =>
    inspections
      .untranslated(id)
      .map(({ field, written }) => {
        const values = written.map(({ value }) => JSON.stringify(value)).join(", ");
        return `${labelOf(field)} cannot show ${values}, from another version.`;
      })
      .join(" ");
  const warning = useSyncExternalStore((listener) => db.subscribe(listener), read);
  return warning && <p className="untranslated">{warning}</p>;
}

/** A crew has thousands of inspections, so every query here has a limit. */
function List({ selected, select }: Selection) {
  const { inspections } = useCrew();
  const [search, setSearch] = useState("");
  const [limit, setLimit] = useState(PAGE);
  const query = { orderBy: "title", limit };
  const { records: live, searching } = useSearch(inspections, search, query);
  const { records: deleted } = useSearch(inspections, search, { ...query, deleted: true });
  const total = useCount(inspections).toLocaleString("en");
  const count = search ? `${live.length}${live.length < limit ? "" : " or more"}` : total;
  const [{ person }, { version }] = [useContext(CrewContext), useDatabase()];
  // A contractor holds only the inspections that name him.
  const named = version < 5 ? { inspector: person.name } : { inspectors: [person.name] };
  const fields = { title: "New inspection", ...(person.role === "contractor" && named) };
  const create = async () => select((await inspections.create(fields)).id);
  const grow = ({ currentTarget: list }: UIEvent) => {
    if (list.scrollTop + 2 * list.clientHeight > list.scrollHeight) setLimit(live.length + PAGE);
  };
  return (
    <>
      <div className="finder">
        <h3>Inspections: {count}</h3>
        <input
          type="search"
          aria-label="Search"
          placeholder="Search"
          value={search}
          onChange={(event) => (setSearch(event.target.value), setLimit(PAGE))}
        />
        <button className="quiet" onClick={create}>
          <Plus /> New
        </button>
      </div>
      <nav aria-busy={searching} onScroll={grow}>
        {live.map(({ id, title, status }) => (
          <button key={id} aria-current={id === selected} onClick={() => select(id)}>
            {title}
            {status && <code data-status={status}>{status}</code>}
          </button>
        ))}
        {deleted.map(({ id, title }) => (
          <button key={id} aria-current={id === selected} onClick={() => select(id)}>
            <del>{title}</del>
          </button>
        ))}
      </nav>
    </>
  );
}

/** The rules decide which buttons work, so the app need not repeat them. */
function Actions({ id, approved }: { id: string; approved: boolean }) {
  const { inspections } = useCrew();
  const { person, space } = useContext(CrewContext);
  const noApproval = useObjection((crew) => crew.inspections.update(id, { status: "done" }));
  const noDelete = useObjection((crew) => crew.inspections.delete(id));
  const isMoving = usePending().some(({ ops }) => ops.some((op) => op.id === id && op.to));
  return (
    <div className="actions">
      <button
        className="primary"
        disabled={approved || !!noApproval}
        title={noApproval}
        onClick={() => inspections.update(id, { status: "done" })}
      >
        <BadgeCheck /> {approved ? "Approved" : "Approve"}
      </button>
      {person.crews
        .filter((crew) => crew !== space)
        .map((crew) => (
          <button key={crew} disabled={isMoving} onClick={() => inspections.queueMove(id, crew)}>
            <Forward /> Reassign to {crewName(crew)}
          </button>
        ))}
      <button
        className="quiet"
        disabled={!!noDelete}
        title={noDelete}
        onClick={() => inspections.delete(id)}
      >
        <Trash2 /> Delete
      </button>
    </div>
  );
}
