// SPDX-License-Identifier: Apache-2.0
pragma solidity 0.8.39;

import {Headers, Tree, Votes} from "./Formats.sol";
import {Genesis, Seal, Validators} from "./Validators.sol";
import {Roster, Watchers} from "./Watchers.sol";

/// Which of Tessel's transfers are final: those that both a quorum and the watchers have signed for. It stops for
/// good on proof of a fork. docs/use/bridge.md says what it assumes.
abstract contract LightClient is Validators, Watchers {
    using Headers for bytes;

    error NoConflict();
    error Frozen();
    error NotInAnAcceptedBlock();
    error TooEarly();
    error NotVouched();

    /// What is known of the tree of a block's transfers. It is one word, so that a payment reads it once.
    struct Standing {
        /// When its delay ends. 0 if no accepted block has it.
        uint64 dueFrom;
        bool isVouched;
    }

    event Accepted(uint256 indexed height, bytes32 hash);
    event Vouched(bytes32 indexed root, uint256 count);
    event Forked();

    /// How long a block must stand before it is believed, here and at each watcher: the time for a fork to come out.
    uint256 public immutable delaySeconds;
    uint256 private immutable blocksPerSlot;
    uint256 private immutable slotBytes;

    bool public frozen;
    mapping(uint256 height => bytes32) public hashAt;
    mapping(bytes32 root => mapping(uint256 count => Standing)) public standingOf;

    constructor(Genesis memory genesis, uint32 delay, Roster memory first) Validators(genesis) Watchers(first) {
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
        standingOf[root][count].dueFrom = uint64(block.timestamp + delaySeconds);
        emit Accepted(height, hash);
    }

    /// Takes the watchers' word that a block with these transfers has been final at their nodes for the whole delay.
    /// They sign the delay too, so one that waits for less than the contract's counts for nothing.
    function vouch(bytes32 root, uint256 count, bytes[] calldata signatures) external {
        checkWatchers("block", abi.encode(chain, delaySeconds, root, count), signatures);
        standingOf[root][count].isVouched = true;
        emit Vouched(root, count);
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

    /// Reverts unless the transfer `id` is in a block that has stood its time and is vouched for.
    function checkFinal(bytes32 id, uint256 index, uint256 count, bytes32[] calldata path) internal view {
        require(!frozen, Frozen());
        Standing storage standing = standingOf[Tree.climb(id, index, count, path)][count];
        (uint256 from, bool isVouched) = (standing.dueFrom, standing.isVouched);
        require(from != 0, NotInAnAcceptedBlock());
        require(block.timestamp >= from, TooEarly());
        require(isVouched, NotVouched());
    }

    function halt() private {
        frozen = true;
        emit Forked();
    }
}
