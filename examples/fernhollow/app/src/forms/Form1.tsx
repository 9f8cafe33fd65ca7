import { useCrew } from "../crew";
import type { Collections } from "../schema/v1";
import { useForm } from "./bind";
import { Amount, Text } from "./fields";
import { Photos } from "./Photos";

/** One line of address, any words for a status, and a fax number. */
export function Form1({ id }: { id: string }) {
  const { inspections } = useCrew<Collections>();
  const { record, field } = useForm(inspections, id);
  return (
    <>
      <Text label="Address" span={6} {...field("address")} />
      <Text label="Status" {...field("status")} />
      <Text label="Inspector" {...field("inspector")} />
      <Text label="Fax" {...field("fax")} />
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
