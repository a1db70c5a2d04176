import { writeFileSync } from "node:fs";

import { compile, readSources } from "./compile.js";

writeFileSync(new URL("../Bridge.json", import.meta.url), JSON.stringify(compile(readSources())));
