import { BackgroundTaskResult, registerTaskAsync } from "expo-background-task";
import { defineTask } from "expo-task-manager";
import { opening } from "./device";

const TASK = "sync";
/** The system may end a task that takes more than half a minute. */
const TIMEOUT_MS = 25_000;

defineTask(TASK, async () => {
  const { done } = await (await opening).syncOnce({ timeoutMs: TIMEOUT_MS });
  return done ? BackgroundTaskResult.Success : BackgroundTaskResult.Failed;
});

registerTaskAsync(TASK, { minimumInterval: 15 }).catch(console.error); // in minutes
