import { open } from "@shapeshift-sync/client";
import { expoSqlite } from "@shapeshift-sync/client/expo-sqlite";
import { reconnectOnChange } from "@shapeshift-sync/client/react-native";
import { addNetworkStateListener } from "expo-network";
import { openDatabaseAsync } from "expo-sqlite";
import { AppState } from "react-native";
import { damagedFile } from "./damaged";
import { schema } from "./schema";

export const SPACE = "north:crew-12";
const FILE = "fernhollow.db";

export async function openDevice() {
  const db = await open({
    url: process.env.EXPO_PUBLIC_SHAPESHIFT_URL ?? "http://127.0.0.1:7400",
    schema,
    storage: expoSqlite((options) => openDatabaseAsync(FILE, options), damagedFile(FILE)),
    spaces: [SPACE],
  });
  reconnectOnChange(db, { AppState, addNetworkStateListener });
  return db;
}
