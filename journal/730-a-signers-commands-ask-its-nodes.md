# 730. A signer's commands ask its nodes

2027-01-10. Written by a model.

## The problem

`signer vouch`, `init` and `begin` read the store and the upstreams of the home that they ran in. A remote signer's home has no store, so they saw an empty one.
That took a false word ([B2040](B2040-a-risk-at-a-signer.md)), made a useless record ([B2043](B2043-a-new-record-with-blank-marks.md)) and refused a true word ([B2048](B2048-an-intact-signer-called-old.md)).

## Options

| Option | Why or why not |
|---|---|
| `--node URL`, and read the node's API | The API shows neither `data/confirmed` nor the upstreams. The operator could name the wrong node, or leave out the standby |
| Keep the word as pending, until the running signer's active node has checked it | The command would succeed, and the refusal come later in a log. A pending word on the disk would come back with an image |
| Copy a node's store to the signer | It works, but moves terabytes to the one machine that should hold nothing |
| **The command listens where the signer did, and the nodes call it** | Chosen. It needs no new key, port or firewall rule, and knows from `data/nodes` who must answer |

A node whose signer does not answer tries that address every 400 ms under a protocol name of its own, so the signer's own protocol is unchanged.
Each node gathers findings with the code that a key in the node uses, and one function judges them. The handovers and the certificate that give a new record its epoch and marks are verified.

## A seat with several stores

- **A risk needs every node to be level** with the furthest node and upstream, since any may become active. While the signer is stopped they follow their upstreams, so they usually get there by themselves.
- **A plain `vouch` needs the vote that an upstream shows in the record, and in one of the stores.** The first plan ran the old check at each node, which would have called the signer old whenever a standby lagged.
- **A silent node is like a silent upstream,** and must be named. With no node at all, nothing is taken.

## A plain word now refuses beside a silent upstream

[B1460](B1460-a-risk-beside-a-frozen-follower.md) left `vouch` and `begin` to warn. But an operator who does not know that a disk was restored gives just that word. Both now refuse, and take `--without`.
`never_restored` still passes over silent upstreams. It exists for the case that somebody stays away, and no operator is there to name them.

## Costs and limits

- A command takes up to 0.4 s more, and 10 s more if a node is silent. Nodes of 0.4.0 do not answer, so they are upgraded before a word can be given at their signer.
- The signer must be stopped for it. Its mirror must therefore outlive the process, which in a container takes a volume.
- A home is a signer's once it has `data/nodes`. A risk that was taken before then is dropped when the signer first starts. A plain `vouch` or `begin` from before then is not.
- A hostile node can hide an upstream, as it can an old image of the signer.
- A validator with its key in the node still fetches no blocks from its upstreams.
