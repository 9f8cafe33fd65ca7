import { registerRootComponent } from "expo";
import { App } from "./App";
import "./background";

registerRootComponent(App);
