import type { FileRef, FileStatus } from "@shapeshift-sync/client";
import { useDatabase, useFile } from "@shapeshift-sync/react";
import { Camera, X } from "lucide-react";
import { useContext, useState } from "react";
import { CrewContext } from "../crew";

interface Fields {
  caption: string | null;
  image: FileRef | null;
}

const NOTES: Partial<Record<FileStatus["state"], string>> = {
  uploading: "Not sent yet",
  failed: "Upload refused",
  downloading: "Downloading",
  "not-arrived": "On its way",
  offline: "Needs a signal",
};

/** On a tablet the button opens the camera. Elsewhere it asks for a file. */
export function Photos(props: {
  photos: readonly (Fields & { id: string })[];
  add(photo: Fields): unknown;
  remove(id: string): unknown;
}) {
  const { files } = useDatabase();
  const [refused, setRefused] = useState<string[]>([]);
  const attach = async (input: HTMLInputElement) => {
    const chosen = [...input.files!];
    input.value = "";
    const unfit: string[] = [];
    for (const file of chosen) {
      if (!(await isImage(file))) unfit.push(file.name);
      else
        await props.add({ caption: file.name.replace(/\.\w+$/, ""), image: await files.add(file) });
    }
    setRefused(unfit);
  };
  return (
    <div className="photos">
      {props.photos.map(({ id, caption, image }) => (
        <Photo key={id} caption={caption} image={image} remove={() => props.remove(id)} />
      ))}
      <label>
        <Camera /> Add photo
        <input
          type="file"
          accept="image/*"
          capture="environment"
          multiple
          onChange={(event) => attach(event.target)}
        />
      </label>
      {refused.length > 0 && (
        <em role="alert">Not attached, since only images can be: {refused.join(", ")}</em>
      )}
    </div>
  );
}

/** A file's type comes from its name, so only decoding it can tell. */
const isImage = (file: File) =>
  createImageBitmap(file).then(
    (bitmap) => (bitmap.close(), true),
    () => false,
  );

function Photo({ caption, image, remove }: Fields & { remove(): unknown }) {
  const { url, state, error } = useFile(image, useContext(CrewContext).space);
  const note = state && NOTES[state];
  return (
    <figure title={error?.message}>
      {url && <img src={url} alt={caption ?? ""} />}
      {note && <small>{note}</small>}
      <figcaption>{caption}</figcaption>
      <button aria-label={`Remove ${caption ?? "photo"}`} onClick={remove}>
        <X />
      </button>
    </figure>
  );
}
