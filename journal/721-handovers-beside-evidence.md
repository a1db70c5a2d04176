# 721. Which handovers beside the evidence count

**Problem.** `data/evidence` outlasts the store, so that no loss erases a halt. It thus outlasted a rewind too (B2250). A store that is behind the file looks the same whether it was lost or rewound.

**Options,** all weighed by reading.

| Option | Why, or why not |
|---|---|
| `rewind` cuts the file | It promises to change nothing in the home, so that a wrong height loses nothing. And one rewound store may be copied to other nodes |
| Drop a handover once the store has a final block past its round | Until that block, anyone can fetch the certificate and later halt the chain. It also cannot tell a rewind from a true fork |
| Take only the handovers that the cases need | Chosen. It covers the usual case with any store, and files that exist. It misses an offence of the dead epoch, and a spent fork |
| The new store names the closing block that it gives up | Chosen, for those two. It travels with the store. It names a block and no height, so it stays true once the chain has new handovers |

The file that is set aside is named by its hash, so a second rewind replaces nothing.
