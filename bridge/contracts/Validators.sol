// SPDX-License-Identifier: Apache-2.0
pragma solidity 0.8.39;

import {Bls} from "./Bls.sol";
import {Terms} from "./Formats.sol";
import {Members, Seating} from "./Members.sol";

/// An epoch's origin, and those of its parameters that bear on finality.
struct Origin {
    bytes32 hash;
    uint32 round;
    uint32 height;
    uint8 blocksPerSlot;
    uint32 slotBytes;
}

/// The epoch in which a contract starts. It takes this on trust, and verifies all later ones.
struct Start {
    bytes32 chain;
    uint32 epoch;
    Origin origin;
    /// All its validators, as in `awaitedKeys`.
    bytes32 keysHash;
}

/// A validator's number, and its key and proof of possession uncompressed.
struct Entry {
    uint16 number;
    uint256[4] key;
    uint256[8] proof;
}

/// A certificate's signers, and their signature uncompressed.
struct Seal {
    bytes signers;
    uint256[8] signature;
}

/// Who may sign for one Tessel chain in each epoch, and how many make a quorum (S1).
abstract contract Validators {
    error UnknownEpoch();
    error NotAMember();
    error SeatNotFree();
    error NotTheNextKeys();
    error RepeatedKey();
    error KeysMissing();
    error NoQuorum();

    uint256 private constant MAX_VALIDATORS = 2048;
    bytes private constant POSSESSION_TAG = "BLS_POP_BLS12381G2_XMD:SHA-256_SSWU_RO_POP_";
    bytes private constant SIGNATURE_TAG = "BLS_SIG_BLS12381G2_XMD:SHA-256_SSWU_RO_POP_";

    bytes32 public immutable chain;
    uint256 public immutable firstEpoch;
    uint256 public latestEpoch;
    /// All zeros for an epoch that is not known.
    mapping(uint256 epoch => Origin) public originOf;
    /// The keys that the latest epoch still lacks: keccak256(number, compressed key, the same for the rest), or 0.
    bytes32 public awaitedKeys;

    mapping(uint256 epoch => address) private membersAt;
    mapping(bytes32 keyHash => bool) private isSeated;

    constructor(Start memory start) {
        (chain, firstEpoch, latestEpoch) = (start.chain, start.epoch, start.epoch);
        (originOf[start.epoch], awaitedKeys) = (start.origin, start.keysHash);
    }

    /// Takes the next keys, as many as fit a transaction. Anyone may bring them, since they are fixed.
    function enroll(Entry[] calldata entries, bytes32 laterKeys) external {
        bytes32 hash = laterKeys;
        for (uint256 i = entries.length; i > 0; i--) {
            hash = keysHash(entries[i - 1].number, Bls.compress(abi.encode(entries[i - 1].key)), hash);
        }
        require(hash == awaitedKeys, NotTheNextKeys());
        awaitedKeys = laterKeys;

        Members memory members = membersOf(latestEpoch);
        for (uint256 i = 0; i < entries.length;) {
            uint256 first = entries[i].number;
            bytes memory page = members.pageOf(first);
            for (; i < entries.length && entries[i].number / Seating.PAGE_KEYS == first / Seating.PAGE_KEYS; i++) {
                members.seat(entries[i].number, admit(entries[i]), page);
            }
            members.setPage(first, page);
        }
        membersAt[latestEpoch] = members.store();
    }

    /// Begins the next epoch. Its newcomers are then awaited.
    function enter(Origin memory origin, Terms memory terms) internal {
        address account = membersAt[latestEpoch];
        Members memory members = Seating.load(account);
        for (uint256 i = terms.seated.length; i > 0; i--) {
            uint16 number = terms.seated[i - 1].number;
            require(number < MAX_VALIDATORS && !members.has(number), SeatNotFree());
            awaitedKeys = keysHash(number, terms.seated[i - 1].key, awaitedKeys);
        }
        for (uint256 i = 0; i < terms.left.length; i++) {
            require(members.has(terms.left[i]), NotAMember());
            delete isSeated[keccak256(members.unseat(terms.left[i]))];
        }
        latestEpoch++;
        originOf[latestEpoch] = origin;
        membersAt[latestEpoch] = terms.left.length > 0 ? members.store() : account;
    }

    /// Reverts unless the epoch is known, with all its keys.
    function checkKnown(uint256 epoch) internal view {
        require(originOf[epoch].hash != 0, UnknownEpoch());
        require(epoch < latestEpoch || awaitedKeys == 0, KeysMissing());
    }

    /// E1. Reverts unless a quorum of this known epoch signed `vote`, which is in Borsh.
    function checkQuorum(uint256 epoch, bytes memory vote, Seal calldata seal) internal view {
        Members memory members = membersOf(epoch);
        // At most a third are absent, so it is cheaper to take them away than to add the signers up.
        (bytes memory sumOfAbsent, uint256 absent) = members.absentFrom(seal.signers);
        require(members.size - absent >= members.quorum(), NoQuorum());
        bytes memory message = abi.encodePacked(hex"10000000", "tessel/statement", originOf[epoch].hash, hex"00", vote);
        Bls.verify(Bls.add(members.sumOfKeys, Bls.negate(sumOfAbsent)), SIGNATURE_TAG, message, seal.signature);
    }

    function membersOf(uint256 epoch) internal view returns (Members memory) {
        return Seating.load(membersAt[epoch]);
    }

    function admit(Entry calldata entry) private returns (bytes memory key) {
        key = abi.encode(entry.key);
        Bls.verify(key, POSSESSION_TAG, Bls.compress(key), entry.proof);
        require(!isSeated[keccak256(key)], RepeatedKey());
        isSeated[keccak256(key)] = true;
    }

    function keysHash(uint16 number, bytes memory compressed, bytes32 later) private pure returns (bytes32) {
        return keccak256(abi.encodePacked(number, compressed, later));
    }
}
