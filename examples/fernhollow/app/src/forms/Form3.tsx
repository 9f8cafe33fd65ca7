import { useCrew } from "../crew";
import type { Collections } from "../schema/v3";
import { useForm } from "./bind";
import { Amount, Choice, Text } from "./fields";
import { Photos } from "./Photos";

const STATUSES = ["open", "in_progress", "done", "other"] as const;

/** The address is in parts, the status is an enum, and there is a priority but no fax. */
export function Form3({ id }: { id: string }) {
  const { inspections } = useCrew<Collections>();
  const { record, field } = useForm(inspections, id);
  return (
    <>
      <Text label="Street" {...field("street")} />
      <Text label="City" {...field("city")} />
      <Text label="Postcode" {...field("postcode")} />
      <Choice label="Status" options={STATUSES} {...field("status")} />
      <Text label="Inspector" {...field("inspector")} />
      <Amount label="Priority" whole {...field("priority")} />
      <Amount label="Pressure" unit="psi" {...field("pressure_psi")} />
      <Amount label="Depth" unit="cm" {...field("depth_cm")} />
      <Text label="Location" {...field("location")} />
      <Text label="Notes" span={6} {...field("notes")} />
      <Photos
        photos={record.photos}
        add={(photo) => inspections.update(id, (draft) => draft.photos.push(photo))}
        remove={(photo) =>
          inspections.update(record, { photos: record.photos.filter((each) => each.id !== photo) })
        }
      />
    </>
  );
}
