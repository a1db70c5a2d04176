// Reading an answer, of which a node chooses the length.

import { ensure } from "./encoding.js";

const NEWLINE = 10;
const decoder = new TextDecoder();

/**
 * Reads to the end. Given `lastLine`, it stops after the first line that starts so, or that ends beyond half of `maxBytes`.
 * All goes into one buffer, since a chunk of one byte would take many to keep.
 */
export async function readBody(
  chunks: AsyncIterable<Uint8Array>,
  maxBytes: number,
  lastLine?: string,
): Promise<string> {
  let [bytes, size, lineStart] = [new Uint8Array(0), 0, 0];
  for await (const chunk of chunks) {
    const needed = size + chunk.length;
    ensure(needed <= maxBytes, "the answer is too long");
    if (needed > bytes.length) {
      const read = bytes;
      bytes = new Uint8Array(Math.min(2 * needed, maxBytes));
      bytes.set(read);
    }
    bytes.set(chunk, size);
    for (let at = 0; lastLine && (at = chunk.indexOf(NEWLINE, at) + 1) > 0; lineStart = size + at)
      if (
        2 * (size + at) > maxBytes ||
        decoder.decode(bytes.subarray(lineStart, lineStart + lastLine.length)) === lastLine
      )
        return decoder.decode(bytes.subarray(0, size + at));
    size = needed;
  }
  return decoder.decode(bytes.subarray(0, size));
}
