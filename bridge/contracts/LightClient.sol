// SPDX-License-Identifier: Apache-2.0
pragma solidity 0.8.39;

import {Headers, Tree, Votes} from "./Formats.sol";
import {Genesis, Seal, Validators} from "./Validators.sol";

/// Which of Tessel's transfers are final. It stops for good on proof of a fork. README.md says what it assumes.
abstract contract LightClient is Validators {
    using Headers for bytes;

    error NoConflict();
    error Frozen();
    error NotInAnAcceptedBlock();
    error TooEarly();

    event Accepted(uint256 indexed height, bytes32 hash);
    event Forked();

    /// How long a block must stand before it is believed: the time that watchers have to prove a fork.
    uint256 public immutable delaySeconds;
    uint256 private immutable blocksPerSlot;
    uint256 private immutable slotBytes;

    bool public frozen;
    mapping(uint256 height => bytes32) public hashAt;
    /// When the tree of a block's transfers is first believed. 0 if no accepted block has it.
    mapping(bytes32 root => mapping(uint256 count => uint256)) public believedFrom;

    constructor(Genesis memory genesis, uint32 delay) Validators(genesis) {
        (delaySeconds, blocksPerSlot) = (delay, genesis.blocksPerSlot);
        slotBytes = genesis.slotBytes;
    }

    /// S4. Accepts the first of `headers`, given its descendants and a quorum's finalize vote on the last.
    /// If the last is accepted already, `seal` is not read, so a run of any length can come in parts, from its end.
    /// Blocks may come in any order, and again. A second final block at one height is a fork.
    function accept(bytes[] calldata headers, Seal calldata seal) external {
        for (uint256 i = 1; i < headers.length; i++) {
            headers[i].checkExtends(headers[i - 1], blocksPerSlot, slotBytes);
        }
        headers[0].checkProvable();
        bytes calldata last = headers[headers.length - 1];
        if (hashAt[last.height()] != last.hash()) checkQuorum(abi.encodePacked(hex"01", last.checkpoint()), seal);

        (uint256 height, bytes32 hash) = (headers[0].height(), headers[0].hash());
        if (hashAt[height] == hash) return;
        if (hashAt[height] != 0) return halt();
        hashAt[height] = hash;
        (bytes32 root, uint256 count) = headers[0].transfers();
        believedFrom[root][count] = block.timestamp + delaySeconds;
        emit Accepted(height, hash);
    }

    /// S5. Takes two quorum certificates whose votes conflict.
    function freeze(bytes calldata vote, Seal calldata seal, bytes calldata otherVote, Seal calldata otherSeal)
        external
    {
        require(Votes.conflict(vote, otherVote), NoConflict());
        checkQuorum(vote, seal);
        checkQuorum(otherVote, otherSeal);
        halt();
    }

    /// Reverts unless the transfer `id` is in a block that has stood its time, on a chain not known to have forked.
    function checkFinal(bytes32 id, uint256 index, uint256 count, bytes32[] calldata path) internal view {
        require(!frozen, Frozen());
        uint256 from = believedFrom[Tree.climb(id, index, count, path)][count];
        require(from != 0, NotInAnAcceptedBlock());
        require(block.timestamp >= from, TooEarly());
    }

    function halt() private {
        frozen = true;
        emit Forked();
    }
}
