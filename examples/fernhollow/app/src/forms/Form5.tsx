import { useQuery } from "@shapeshift-sync/react";
import type { ReactNode } from "react";
import { useCrew } from "../crew";
import type * as v5 from "../schema/v5";
import type * as v6 from "../schema/v6";
import { useForm } from "./bind";
import { Amount, Choice, Text } from "./fields";
import { Photos } from "./Photos";

const STATUSES = ["open", "in_progress", "escalated", "done", "other"] as const;

/** A site object, several inspectors, metric pressure, and photos in their own collection. */
export function Form5({ id }: { id: string }) {
  const { field } = useForm(useCrew<v5.Collections>().inspections, id);
  return (
    <Since5 id={id}>
      <Amount label="Depth" unit="cm" {...field("depth_cm")} />
      <Text label="Location" {...field("location")} />
    </Since5>
  );
}

/** This form is right. It is version 6's migration that gets these three fields wrong. */
export function Form6({ id }: { id: string }) {
  const { field } = useForm(useCrew<v6.Collections>().inspections, id);
  return (
    <Since5 id={id}>
      <Amount label="Depth" unit="m" {...field("depth_m")} />
      <Amount label="Lat" span={1} {...field("lat")} />
      <Amount label="Lon" span={1} {...field("lon")} />
    </Since5>
  );
}

/** The fields that versions 5 and 6 share. */
function Since5({ id, children }: { id: string; children: ReactNode }) {
  const { inspections, photos } = useCrew<v5.Collections>();
  const { record, field } = useForm(inspections, id);
  const site = (part: keyof v5.Inspections["site"]) => ({
    shown: record,
    value: record.site[part],
    toValues: (value: string | null) => ({ site: { [part]: value } }),
  });
  const toInspectors = (text: string | null) => {
    const names = new Set(text?.split(",").flatMap((name) => name.trim() || []));
    return { inspectors: names.size > 0 ? [...names] : null };
  };
  return (
    <>
      <Text label="Site street" {...site("street")} />
      <Text label="Site city" {...site("city")} />
      <Text label="Site postcode" {...site("postcode")} />
      <Choice label="Status" options={STATUSES} {...field("status")} />
      <Text
        label="Inspectors"
        value={record.inspectors?.join(", ") ?? null}
        shown={record}
        toValues={toInspectors}
      />
      <Amount label="Priority" whole {...field("priority")} />
      <Amount label="Pressure" unit="kPa" {...field("pressure_kpa")} />
      <Amount label="Price" unit="£" {...field("price")} />
      {children}
      <Text label="Notes" span={6} {...field("notes")} />
      <Photos
        photos={useQuery(photos, { parent: id, orderBy: "taken_at" })}
        add={(photo) =>
          photos.create({ ...photo, inspection_id: id, taken_at: new Date().toISOString() })
        }
        remove={(photo) => photos.delete(photo)}
      />
    </>
  );
}
