import type { Frozen } from "@shapeshift-sync/client";
import { ShapeshiftProvider, useDetails, usePending } from "@shapeshift-sync/react";
import { useSpace, useStatus } from "@shapeshift-sync/react";
import { useSearch } from "@shapeshift-sync/react/search";
import { Suspense, use, useState } from "react";
import { Button, FlatList, StyleSheet, Text, TextInput, View } from "react-native";
import { opening, SPACE } from "./device";
import type { Collections, Inspections } from "./schema";

type Inspection = Frozen<Inspections>;

const PAGE = 50;
const URGENT = { or: [{ priority: 1 }, { title: { contains: "leak" } }] };

export function App() {
  return (
    <Suspense>
      <Tablet />
    </Suspense>
  );
}

function Tablet() {
  const [shown, setShown] = useState<Inspection>();
  return (
    <ShapeshiftProvider db={use(opening)}>
      <View style={styles.screen}>
        <StatusLine />
        {shown ? (
          <Form shown={shown} close={() => setShown(undefined)} />
        ) : (
          <List open={setShown} />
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

/** `shown` is the record as it was when the form opened, so saving undoes no colleague's change. */
function Form({ shown, close }: { shown: Inspection; close(): void }) {
  const { inspections } = useSpace<Collections>(SPACE);
  const [title, setTitle] = useState(shown.title);
  const [notes, setNotes] = useState(shown.notes);
  const [problem, setProblem] = useState("");
  const save = () =>
    inspections.update(shown, { title, notes }).then(close, (error) => setProblem(error.message));
  return (
    <>
      <TextInput style={styles.row} placeholder="Title" value={title} onChangeText={setTitle} />
      <TextInput
        style={styles.row}
        placeholder="Notes"
        value={notes ?? ""}
        onChangeText={setNotes}
      />
      <Text>{problem}</Text>
      <Button title="Save" onPress={save} />
      <Button title="Cancel" onPress={close} />
    </>
  );
}

const styles = StyleSheet.create({
  screen: { flex: 1, gap: 8, padding: 16, paddingTop: 64 },
  row: { paddingVertical: 12, borderBottomWidth: StyleSheet.hairlineWidth, fontSize: 17 },
});
