// SPDX-License-Identifier: Apache-2.0
pragma solidity 0.8.39;

import {Bls} from "./Bls.sol";

/// What the contract needs of a genesis.
struct Genesis {
    bytes32 chain;
    uint16 validators;
    uint8 blocksPerSlot;
    uint32 slotBytes;
    /// Commits to the keys, a page at a time: keccak256(page, the same for the pages after it), ending in 0.
    bytes32 keysHash;
}

/// A certificate's signers, and their signature uncompressed.
struct Seal {
    bytes signers;
    uint256[8] signature;
}

/// Who may sign for one Tessel chain, and how many make a quorum (S1).
abstract contract Validators {
    error NotTheNextKeys();
    error RepeatedKey();
    error PageNotStored();
    error KeysMissing();
    error BitmapLength();
    error SpareBits();
    error NoQuorum();

    /// Enrolling this many fits a transaction under the cap of EIP-7825.
    uint256 private constant PAGE_KEYS = 64;
    bytes private constant POSSESSION_TAG = "BLS_POP_BLS12381G2_XMD:SHA-256_SSWU_RO_POP_";
    bytes private constant SIGNATURE_TAG = "BLS_SIG_BLS12381G2_XMD:SHA-256_SSWU_RO_POP_";

    bytes32 public immutable chain;
    uint256 public immutable validators;
    uint256 public enrolled;

    bytes32 private awaitedKeysHash;
    mapping(bytes32 keyHash => bool) private known;
    /// Each page's keys are the code of an account, where a key is read for 112 gas and not 8,400.
    address[] private pages;
    bytes private sumOfAllKeys = Bls.identity();

    constructor(Genesis memory genesis) {
        (chain, validators, awaitedKeysHash) = (genesis.chain, genesis.validators, genesis.keysHash);
    }

    /// Takes the next page of keys, with their proofs of possession. Anyone may bring it: the keys are fixed.
    function enroll(bytes calldata keys, uint256[8][] calldata proofs, bytes32 laterKeysHash) external {
        require(keccak256(abi.encodePacked(keys, laterKeysHash)) == awaitedKeysHash, NotTheNextKeys());
        uint256 count = validators - enrolled < PAGE_KEYS ? validators - enrolled : PAGE_KEYS;
        bytes memory sum = sumOfAllKeys;
        for (uint256 i = 0; i < count; i++) {
            bytes memory key = keys[i * Bls.KEY_BYTES:(i + 1) * Bls.KEY_BYTES];
            Bls.verify(key, POSSESSION_TAG, Bls.compress(key), proofs[i]);
            require(!known[keccak256(key)], RepeatedKey());
            known[keccak256(key)] = true;
            sum = Bls.add(sum, key);
        }
        pages.push(storeAsCode(keys));
        (sumOfAllKeys, awaitedKeysHash, enrolled) = (sum, laterKeysHash, enrolled + count);
    }

    /// Reverts unless a quorum signed `vote`, which is in Borsh.
    function checkQuorum(bytes memory vote, Seal calldata seal) internal view {
        require(enrolled == validators, KeysMissing());
        require(seal.signers.length == (validators + 7) / 8, BitmapLength());
        require(uint256(uint8(seal.signers[(validators - 1) / 8])) >> ((validators - 1) % 8) <= 1, SpareBits());
        // At most a third are absent, so it is cheaper to take them away than to add the signers up.
        (bytes memory sumOfAbsent, uint256 absent) = absentFrom(seal.signers);
        require(3 * (validators - absent) >= 2 * validators, NoQuorum());
        bytes memory message = abi.encodePacked(hex"10000000", "tessel/statement", chain, hex"00", vote);
        Bls.verify(Bls.add(sumOfAllKeys, Bls.negate(sumOfAbsent)), SIGNATURE_TAG, message, seal.signature);
    }

    function absentFrom(bytes calldata signers) private view returns (bytes memory sum, uint256 count) {
        sum = new bytes(2 * Bls.KEY_BYTES);
        unchecked {
            for (uint256 first = 0; first < validators; first += 8) {
                uint256 absentees = ~uint8(signers[first / 8]);
                for (uint256 i = first; absentees != 0 && i < validators; (i, absentees) = (i + 1, absentees >> 1)) {
                    if (absentees & 1 == 0) continue;
                    (address page, uint256 offset) = (pages[i / PAGE_KEYS], (i % PAGE_KEYS) * Bls.KEY_BYTES);
                    assembly ("memory-safe") {
                        extcodecopy(page, add(sum, 160), offset, 128)
                    }
                    Bls.accumulate(sum);
                    count++;
                }
            }
        }
        assembly ("memory-safe") {
            mstore(sum, 128)
        }
    }

    /// A key begins with padding, which is STOP, so the page does nothing if it is called.
    function storeAsCode(bytes calldata keys) private returns (address page) {
        // PUSH2 length, DUP1, PUSH1 10, PUSH0, CODECOPY, PUSH0, RETURN: returns all after these ten bytes.
        bytes memory creation = abi.encodePacked(hex"61", uint16(keys.length), hex"80600a5f395ff3", keys);
        assembly ("memory-safe") {
            page := create(0, add(creation, 32), mload(creation))
        }
        require(page != address(0), PageNotStored());
    }
}
