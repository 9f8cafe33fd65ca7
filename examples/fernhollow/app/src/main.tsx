import { createRoot } from "react-dom/client";
import { App } from "./App";
import "./style/page.css";
import "./style/tablet.css";

void navigator.serviceWorker?.register("/sw.js");
const cluster = await (await fetch("/cluster.json")).json();
createRoot(document.getElementById("root")!).render(<App cluster={cluster} />);
