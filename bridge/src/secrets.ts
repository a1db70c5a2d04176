// Keeps what the user gave in confidence out of all output. Libraries and servers quote their inputs in errors, and a
// key can be pasted in the wrong place, so the lines are cleaned on their way out and not where they are made.

import { hiding, secretsIn } from "tessel-sdk";

const PROXY_VARIABLES = ["http_proxy", "https_proxy", "all_proxy"].flatMap((name) => [
  name,
  name.toUpperCase(),
]);
const URL_VARIABLES = ["EVM_RPC", "WATCHER_URLS", ...PROXY_VARIABLES];
const KEY_VARIABLES = ["EVM_KEY", "WATCHER_KEY"];
/** A chain's id looks like a key, and is public, so TESSEL_CHECKED_ID is not here. No error quotes it. */
const OTHER_VARIABLES = ["TESSEL_GENESIS", "BRIDGE", "EVM_CHAIN"];

/** Returns what takes the secrets of these arguments and variables out of a line. */
export function censor(args: string[], env: NodeJS.ProcessEnv): (line: string) => string {
  const wordsIn = (names: string[]) => names.flatMap((name) => env[name]?.match(/\S+/g) ?? []);
  const all = [...args, ...wordsIn([...URL_VARIABLES, ...KEY_VARIABLES, ...OTHER_VARIABLES])];
  const keys = all.flatMap((word) => word.match(/[0-9a-f]{60,}/gi) ?? []);
  const urls = all.flatMap((word) => word.match(/[a-z]+:\/\/.*/i) ?? []);
  const mistyped = wordsIn(KEY_VARIABLES).filter((word) => word.length >= 16);
  return hiding([...keys, ...mistyped, ...urls.flatMap(secretsIn)]);
}
