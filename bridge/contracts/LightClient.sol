// SPDX-License-Identifier: Apache-2.0
pragma solidity 0.8.39;

import {Handovers, Headers, Terms, Tree, Votes} from "./Formats.sol";
import {Members} from "./Members.sol";
import {Origin, Seal, Start, Validators} from "./Validators.sol";
import {Roster, Watchers} from "./Watchers.sol";

/// Which of Tessel's transfers are final: those that both a quorum and the watchers have signed for. It stops for
/// good on proof of a fork. docs/use/bridge.md says what it assumes.
abstract contract LightClient is Validators, Watchers {
    using Headers for bytes;

    error OutsideItsEpoch();
    error ClosingBlockNotAccepted();
    error NotItsTerms();
    error NotTheNextEpoch();
    error NoConflict();
    error Retired();
    error Frozen();
    error NotInAnAcceptedBlock();
    error TooEarly();
    error NotVouched();

    /// What is known of the tree of a block's transfers. It is one word, so that a payment reads it once.
    struct Standing {
        /// When its delay ends. 0 if no accepted block has it.
        uint64 dueFrom;
        /// The generation of the watchers who last vouched for it, or 0. Only the present one's word counts, since a
        /// user can check no other: an earlier roster may have been the deployer's, or have had its keys stolen.
        uint64 vouchedIn;
    }

    /// What the contract has seen of an epoch.
    struct Course {
        uint64 enteredAt;
        /// The heights of its highest accepted block, and of an accepted one that closes it. 0 if there is none.
        uint32 highest;
        uint32 closing;
    }

    event Entered(uint256 indexed epoch, bytes32 origin);
    event Accepted(uint256 indexed height, bytes32 hash);
    event Vouched(bytes32 indexed root, uint256 count);
    event Halted();

    uint256 private constant FROZEN_EPOCHS = 31;

    /// How long a block must stand before it is believed, here and at each watcher: the time for a fork to come out.
    uint256 public immutable delaySeconds;

    bool public frozen;
    mapping(uint256 height => bytes32) public hashAt;
    mapping(bytes32 root => mapping(uint256 count => Standing)) public standingOf;
    /// Final headers that serve only as the end of a run.
    mapping(bytes32 hash => bool) public isAnchor;
    mapping(uint256 epoch => Course) private courseOf;

    constructor(Start memory start, uint32 delay, Roster memory first) Validators(start) Watchers(first) {
        delaySeconds = delay;
    }

    /// S4. Accepts the first of `headers`, given its descendants and a quorum's finalize vote on the last.
    /// If the last is accepted already, `seal` is not read, so a run of any length can come in parts, from its end.
    /// Blocks of all known epochs may come in any order, and again. It is a fork if two final blocks have one height,
    /// or if one is higher than another that closes its epoch.
    function accept(bytes[] calldata headers, Seal calldata seal) external {
        uint256 epoch = checkRun(headers, seal);
        bytes calldata header = headers[0];
        header.checkProvable();
        (uint32 height, bytes32 hash) = (uint32(header.height()), header.hash());
        if (hashAt[height] == hash) return;
        require(height >= originOf[epoch].height, OutsideItsEpoch());
        bool isPastTheClose = chart(courseOf[epoch], height, header.terms() != 0);
        if ((hashAt[height] != 0 || isPastTheClose) && !isRetired(epoch)) return halt();
        require(epoch == latestEpoch || height <= originOf[epoch + 1].height, OutsideItsEpoch());

        hashAt[height] = hash;
        (bytes32 root, uint256 count) = header.transfers();
        Standing storage standing = standingOf[root][count];
        // Retired keys could otherwise put a true block off for ever, by signing others with its transfers.
        if (standing.dueFrom == 0) standing.dueFrom = uint64(block.timestamp + delaySeconds);
        emit Accepted(height, hash);
    }

    /// As `accept`, for a part of a long run that begins with a trailing block (E3). It starts no delay.
    function anchor(bytes[] calldata headers, Seal calldata seal) external {
        checkRun(headers, seal);
        isAnchor[headers[0].hash()] = true;
    }

    /// E4. Enters the epoch that an accepted closing block begins. The watchers are not asked, since they sign for
    /// each block that pays (journal entry 200).
    function handOver(bytes calldata header, bytes calldata borsh) external {
        checkNotFrozen();
        (uint32 height, bytes32 hash, uint256 old) = (uint32(header.height()), header.hash(), latestEpoch);
        require(hashAt[height] == hash, ClosingBlockNotAccepted());
        require(header.terms() == Handovers.hash(borsh), NotItsTerms());
        Terms memory terms = Handovers.read(borsh);
        require(header.epoch() == old, NotTheNextEpoch());
        require(terms.epoch == old + 1 && terms.previousOrigin == originOf[old].hash, NotTheNextEpoch());
        enter(Origin(hash, uint32(header.round()), height, terms.blocksPerSlot, terms.slotBytes), terms);
        courseOf[old + 1].enteredAt = uint64(block.timestamp);
        emit Entered(old + 1, hash);
    }

    /// Takes the watchers' word that a block with these transfers has been final at their nodes for the whole delay.
    /// They sign the delay too, so one that waits for less than the contract's counts for nothing.
    function vouch(bytes32 root, uint256 count, bytes[] calldata signatures) external {
        checkWatchers("block", abi.encode(chain, delaySeconds, root, count), signatures);
        standingOf[root][count].vouchedIn = generation;
        emit Vouched(root, count);
    }

    /// S5. Takes two quorum certificates of one epoch whose votes conflict.
    function freeze(uint256 epoch, bytes[2] calldata votes, Seal[2] calldata seals) external {
        require(Votes.conflict(votes[0], votes[1]), NoConflict());
        checkKnown(epoch);
        checkQuorum(epoch, votes[0], seals[0]);
        checkQuorum(epoch, votes[1], seals[1]);
        require(!isRetired(epoch) && !isSpent(epoch, seals), Retired());
        halt();
    }

    /// Freezes on the watchers' word. They can end all mints by silence anyway, and this lets deposits be refunded.
    function close(bytes[] calldata signatures) external {
        checkWatchers("close", abi.encode(generation), signatures);
        halt();
    }

    /// Whether so many of this known epoch's keys have left, or are so few among today's, that its certificates prove
    /// no fork.
    function isRetired(uint256 epoch) public view returns (bool) {
        uint256 settled = settledSince(epoch);
        if (settled == epoch) return false;
        (Members memory old, Members memory present) = (membersOf(epoch), membersOf(settled));
        uint256 staying = old.stayingIn(present);
        // With the most liars that the present members may have, those who have left would be a quorum.
        bool isOutlived = old.size - staying + present.size / 3 >= old.quorum();
        return isOutlived && (staying < old.size || 3 * staying < present.size);
    }

    /// E13. Whether those who signed both certificates have been under a third for the last 31 handovers.
    function isSpent(uint256 epoch, Seal[2] calldata seals) private view returns (bool) {
        uint256 settled = settledSince(epoch);
        if (settled <= epoch + FROZEN_EPOCHS) return false;
        Members memory culprits = membersOf(epoch);
        for (uint256 i = 0; i < culprits.seats.length; i++) {
            culprits.seats[i] = seals[0].signers[i] & seals[1].signers[i];
        }
        uint256 staying = culprits.stayingIn(membersOf(settled - FROZEN_EPOCHS));
        for (uint256 later = settled - FROZEN_EPOCHS; later <= settled; later++) {
            if (3 * staying >= membersOf(later).size) return false;
        }
        return true;
    }

    /// The latest epoch that counts. A handover does only after the delay, so a false one cannot shut out the proof
    /// against itself.
    function settledSince(uint256 settled) private view returns (uint256) {
        for (uint256 last = latestEpoch; settled < last;) {
            uint256 middle = (settled + last + 1) / 2;
            if (block.timestamp - courseOf[middle].enteredAt >= delaySeconds) settled = middle;
            else last = middle - 1;
        }
        return settled;
    }

    /// Reverts unless the transfer `id` is in a block that has stood its time and is vouched for.
    function checkFinal(bytes32 id, uint256 index, uint256 count, bytes32[] calldata path) internal view {
        checkNotFrozen();
        Standing storage standing = standingOf[Tree.climb(id, index, count, path)][count];
        (uint256 from, bool isVouched) = (standing.dueFrom, standing.vouchedIn == generation);
        require(from != 0, NotInAnAcceptedBlock());
        require(block.timestamp >= from, TooEarly());
        require(isVouched, NotVouched());
    }

    /// Reverts unless each header extends the one before, and the last is final. Returns their epoch.
    function checkRun(bytes[] calldata headers, Seal calldata seal) private view returns (uint256 epoch) {
        bytes calldata last = headers[0];
        epoch = last.epoch();
        checkKnown(epoch);
        Origin memory origin = originOf[epoch];
        for (uint256 i = 1; i < headers.length; i++) {
            headers[i].checkExtends(last, origin.blocksPerSlot, origin.slotBytes);
            last = headers[i];
        }
        if (hashAt[last.height()] == last.hash() || isAnchor[last.hash()]) return epoch;
        checkQuorum(epoch, abi.encodePacked(hex"01", last.checkpoint()), seal);
    }

    /// Notes a final block. Returns whether its epoch now has one that is higher than a closing one.
    function chart(Course storage course, uint32 height, bool closes) private returns (bool) {
        if (height > course.highest) course.highest = height;
        if (closes && (course.closing == 0 || height < course.closing)) course.closing = height;
        return course.closing != 0 && course.highest > course.closing;
    }

    function checkNotFrozen() private view {
        require(!frozen, Frozen());
    }

    function halt() private {
        frozen = true;
        emit Halted();
    }
}
