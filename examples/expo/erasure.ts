// An erasure reaches what the SDK stores, but not what an app does. So the app asks the server about its draft.

interface Problem {
  detail?: string;
  movedTo?: string;
}

/** Reports whether an inspection has been erased, wherever it has moved. With no answer from the server, it has not. */
export async function isErased(server: string, space: string, id: string): Promise<boolean> {
  try {
    const path = `/v1/spaces/${space}/records/inspections/${encodeURIComponent(id)}?version=5`;
    const reply = await fetch(server + path);
    if (reply.ok) return false;
    const { detail, movedTo }: Problem = await reply.json();
    return movedTo ? isErased(server, movedTo, id) : !!detail?.endsWith("has been erased");
  } catch {
    return false;
  }
}
