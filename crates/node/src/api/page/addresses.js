// An address that carries a tag, in Bech32m. The node's routes take only the account's own.

const LETTERS = "qpzry9x8gf2tvdw0s3jn54khce6mua7l";
const GENERATOR = [0x3b6a57b2, 0x26508e6d, 0x1ea119fa, 0x3d4233dd, 0x2a1462b3];

/** It is 0 for digits that end in their checksum. For those that end in six zeros, it is the checksum. */
function residue(prefix, digits) {
  const codes = [...prefix].map((letter) => letter.charCodeAt(0));
  const step = (sum, digit) => GENERATOR.reduce((all, each, bit) => all ^ ((sum >> (25 + bit)) & 1 ? each : 0), ((sum & 0x1ffffff) << 5) ^ digit);
  return [...codes.map((code) => code >> 5), 0, ...codes.map((code) => code & 31), ...digits].reduce(step, 1) ^ 0x2bc830a3;
}

/** The account and any tag. What is no correct address with a tag stays as it is, for the node to judge. */
export function untagged(text) {
  const digits = Array.from(text.slice(5), (letter) => LETTERS.indexOf(letter));
  if (!text.startsWith("tslt1") || digits.length !== 70 || digits.includes(-1) || residue("tslt", digits) !== 0) return { address: text };
  const bits = digits.map((digit) => digit.toString(2).padStart(5, "0")).join("");
  const key = bits.slice(0, 256).padEnd(260, "0").match(/.{5}/g).map((five) => parseInt(five, 2));
  const checksum = [25, 20, 15, 10, 5, 0].map((shift) => (residue("tsl", [...key, 0, 0, 0, 0, 0, 0]) >> shift) & 31);
  const tag = BigInt(`0b${bits.slice(256, 320).match(/.{8}/g).reverse().join("")}`);
  return { address: `tsl1${[...key, ...checksum].map((digit) => LETTERS[digit]).join("")}`, tag: String(tag) };
}
