import type { Frozen } from "@shapeshift-sync/client";
import { ShapeshiftProvider, useDetails, usePending } from "@shapeshift-sync/react";
import { useRecord, useSpace, useStatus } from "@shapeshift-sync/react";
import { useSearch } from "@shapeshift-sync/react/search";
import { Suspense, use, useEffect, useState } from "react";
import { Button, FlatList, StyleSheet, Text, TextInput, View } from "react-native";
import { opening, SERVER, SPACE } from "./device";
import { newDraft, storedDraft, storeDraft, type Draft } from "./draft";
import { isErased } from "./erasure";
import type { Collections, Inspections } from "./schema";

type Inspection = Frozen<Inspections>;

const PAGE = 50;
const GONE = "This inspection has been deleted or reassigned. Your text is not saved, so copy it.";
const URGENT = { or: [{ priority: 1 }, { title: { contains: "leak" } }] };

export function App() {
  return (
    <Suspense>
      <Tablet />
    </Suspense>
  );
}

function Tablet() {
  const [draft, setDraft] = useState(storedDraft);
  return (
    <ShapeshiftProvider db={use(opening)}>
      <View style={styles.screen}>
        <StatusLine />
        {draft ? (
          <Form opened={draft} close={() => setDraft(undefined)} />
        ) : (
          <List open={(record) => setDraft(newDraft(record))} />
        )}
      </View>
    </ShapeshiftProvider>
  );
}

function StatusLine() {
  const [status, pending, { storage }] = [useStatus(), usePending(), useDetails()];
  return <Text>{storage?.message ?? `${status}, ${pending.length} edits pending`}</Text>;
}

/** It asks for more records only as the user scrolls to them. */
function List({ open }: { open(record: Inspection): void }) {
  const { inspections } = useSpace<Collections>(SPACE);
  const [limit, setLimit] = useState(PAGE);
  const [text, setText] = useState("");
  const [onlyUrgent, setOnlyUrgent] = useState(false);
  const where = onlyUrgent ? URGENT : undefined;
  const { records } = useSearch(inspections, text, { where, orderBy: "title", limit });
  return (
    <>
      <TextInput style={styles.row} placeholder="Search" value={text} onChangeText={setText} />
      <Button title={onlyUrgent ? "All" : "Urgent"} onPress={() => setOnlyUrgent(!onlyUrgent)} />
      <Button title="New" onPress={() => inspections.create({ title: "New inspection" })} />
      <FlatList
        data={records}
        onEndReached={() => setLimit(records.length + PAGE)}
        renderItem={({ item }) => (
          <Text style={styles.row} onPress={() => open(item)}>
            {item.title}
          </Text>
        )}
      />
    </>
  );
}

function Form({ opened, close }: { opened: Draft; close(): void }) {
  const { inspections } = useSpace<Collections>(SPACE);
  const { shown } = opened;
  const [values, setValues] = useState(opened.values);
  const [problem, setProblem] = useState("");
  const isHere = !!useRecord(inspections, shown.id);
  const isOnline = useStatus() === "synced";
  // The text outlives its inspection, unless that has been erased. It then stays only on the screen.
  const [wasErased, setErased] = useState(false);
  useEffect(() => {
    if (!isHere && isOnline)
      void isErased(SERVER, SPACE, shown.id).then((is) => is && setErased(true));
  }, [isHere, isOnline, shown]);
  useEffect(
    () => storeDraft(wasErased ? undefined : { shown, values }),
    [wasErased, shown, values],
  );
  const end = () => (storeDraft(undefined), close());
  const save = () =>
    inspections.update(shown, values).then(end, (error) => setProblem(error.message));
  return (
    <>
      <TextInput
        style={styles.row}
        placeholder="Title"
        value={values.title}
        onChangeText={(title) => setValues({ ...values, title })}
      />
      <TextInput
        style={styles.row}
        placeholder="Notes"
        value={values.notes ?? ""}
        onChangeText={(notes) => setValues({ ...values, notes })}
      />
      <Text>{isHere ? problem : GONE}</Text>
      <Button title="Save" onPress={save} />
      <Button title="Cancel" onPress={end} />
    </>
  );
}

const styles = StyleSheet.create({
  screen: { flex: 1, gap: 8, padding: 16, paddingTop: 64 },
  row: { paddingVertical: 12, borderBottomWidth: StyleSheet.hairlineWidth, fontSize: 17 },
});
