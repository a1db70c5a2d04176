// SPDX-License-Identifier: Apache-2.0
pragma solidity 0.8.39;

// Tessel's encodings, as docs/protocol/formats.md gives them. Everything is read from the very bytes that are hashed or
// signed, so no field can differ from what the validators saw.

library Borsh {
    function u16(bytes calldata data, uint256 offset) internal pure returns (uint16) {
        return uint8(data[offset]) | (uint16(uint8(data[offset + 1])) << 8);
    }

    function u32(bytes calldata data, uint256 offset) internal pure returns (uint256) {
        uint256 word = uint32(bytes4(data[offset:offset + 4]));
        word = ((word & 0xff00ff00) >> 8) | ((word & 0x00ff00ff) << 8);
        return (word >> 16) | ((word & 0xffff) << 16);
    }

    function u64(bytes8 data) internal pure returns (uint64 word) {
        word = uint64(data);
        word = ((word & 0xff00ff00ff00ff00) >> 8) | ((word & 0x00ff00ff00ff00ff) << 8);
        word = ((word & 0xffff0000ffff0000) >> 16) | ((word & 0x0000ffff0000ffff) << 16);
        word = (word >> 32) | (word << 32);
    }
}

/// A header of version 4 is four zero bytes and an extension, and then the fields of version 3. Of those, only the
/// parent's certificate varies in length, so the ones after it are found from the end.
library Headers {
    error NotTheParent();
    error NotTheNextHeight();
    error NotTheParentsLink();
    error BeatNotLater();
    error BodyOverItsRoom();
    error WrongRole();
    error AnotherEpoch();

    uint256 private constant ROLE_OFFSET = 40;
    bytes1 private constant PLAIN = 0x00;
    bytes1 private constant CLOSING = 0x01;
    bytes1 private constant TRAILING = 0x02;

    function hash(bytes calldata header) internal pure returns (bytes32) {
        if (isExtended(header)) return sha256(abi.encodePacked(hex"0e000000", "tessel/header4", header));
        return sha256(abi.encodePacked(hex"0d000000", "tessel/header", header));
    }

    function checkpoint(bytes calldata header) internal pure returns (bytes memory) {
        return abi.encodePacked(fields(header)[:4], hash(header));
    }

    function epoch(bytes calldata header) internal pure returns (uint256) {
        return isExtended(header) ? Borsh.u32(header, 4) : 0;
    }

    function round(bytes calldata header) internal pure returns (uint256) {
        return Borsh.u32(fields(header), 0);
    }

    /// The hash of the terms on which it closes its epoch, or 0 if it does not.
    function terms(bytes calldata header) internal pure returns (bytes32) {
        return role(header) == CLOSING ? bytes32(header[ROLE_OFFSET + 1:]) : bytes32(0);
    }

    function height(bytes calldata header) internal pure returns (uint256) {
        return Borsh.u32(fields(header), 8);
    }

    function transfers(bytes calldata header) internal pure returns (bytes32 root, uint256 count) {
        return (bytes32(header[header.length - 76:]), Borsh.u32(header, header.length - 80));
    }

    /// E3: a block that trails its epoch's last is not part of the chain.
    function checkProvable(bytes calldata header) internal pure {
        require(role(header) != TRAILING, WrongRole());
    }

    /// S2.
    function checkExtends(bytes calldata header, bytes calldata parent, uint256 blocksPerSlot, uint256 slotBytes)
        internal
        pure
    {
        require((role(header) == TRAILING) == (role(parent) != PLAIN), WrongRole());
        require(epoch(header) == epoch(parent), AnotherEpoch());
        bytes memory target = checkpoint(parent);
        (header, parent) = (fields(header), fields(parent));
        require(keccak256(header[14:50]) == keccak256(target), NotTheParent());
        require(Borsh.u32(header, 8) == Borsh.u32(parent, 8) + 1, NotTheNextHeight());
        bytes memory someJustifyVote = abi.encodePacked(hex"0100", parent[14:50], target);
        require(keccak256(header[50:124]) == keccak256(someJustifyVote), NotTheParentsLink());
        uint256 most = room(Borsh.u32(parent, 4), Borsh.u32(header, 4), blocksPerSlot, slotBytes);
        require(Borsh.u32(header, header.length - 84) <= most, BodyOverItsRoom());
    }

    function room(uint256 parentBeat, uint256 beat, uint256 blocksPerSlot, uint256 slotBytes)
        private
        pure
        returns (uint256)
    {
        require(beat > parentBeat, BeatNotLater());
        uint256 beats = beat - parentBeat;
        if (beats > beat % blocksPerSlot + 1) beats = beat % blocksPerSlot + 1;
        uint256 shares = beats * (slotBytes / blocksPerSlot);
        return (shares < 2_000_000 ? shares : 2_000_000) - 2_000;
    }

    function isExtended(bytes calldata header) private pure returns (bool) {
        return bytes4(header[:4]) == 0;
    }

    function role(bytes calldata header) private pure returns (bytes1) {
        return isExtended(header) ? header[ROLE_OFFSET] : PLAIN;
    }

    /// What is left without the extension, which ends with a role, a bitmap and a hash. The last two may be absent.
    function fields(bytes calldata header) private pure returns (bytes calldata) {
        if (!isExtended(header)) return header;
        uint256 end = ROLE_OFFSET + (header[ROLE_OFFSET] == CLOSING ? 33 : 1);
        end += header[end] == 0 ? 1 : 5 + Borsh.u32(header, end + 1);
        return header[end + (header[end] == 0 ? 1 : 33):];
    }
}

library Votes {
    error NotAVote();
    error VoteGoesBack();

    /// S5: a double vote, or a surround vote.
    function conflict(bytes calldata one, bytes calldata other) internal pure returns (bool) {
        (uint256 from, uint256 to) = span(one);
        (uint256 otherFrom, uint256 otherTo) = span(other);
        if (to == otherTo) return keccak256(one) != keccak256(other);
        return to > otherTo ? from < otherFrom : otherFrom < from;
    }

    function span(bytes calldata vote) private pure returns (uint256 from, uint256 to) {
        bool justifies = vote[0] == 0;
        require(justifies ? vote.length == 73 : vote[0] == 0x01 && vote.length == 37, NotAVote());
        from = 2 * Borsh.u32(vote, 1);
        to = justifies ? 2 * Borsh.u32(vote, 37) : from + 1;
        require(from < to, VoteGoesBack());
    }
}

/// A newcomer's number, and its vote key compressed.
struct Seat {
    uint16 number;
    bytes key;
}

/// What the contract needs of a handover's terms.
struct Terms {
    uint256 epoch;
    bytes32 previousOrigin;
    uint8 blocksPerSlot;
    uint32 slotBytes;
    uint16[] left;
    Seat[] seated;
}

library Handovers {
    error SeatsOutOfOrder();

    uint256 private constant LEFT_OFFSET = 107;

    function hash(bytes calldata borsh) internal pure returns (bytes32) {
        return sha256(abi.encodePacked(hex"0c000000", "tessel/terms", borsh));
    }

    function read(bytes calldata borsh) internal pure returns (Terms memory terms) {
        (terms.epoch, terms.previousOrigin) = (Borsh.u32(borsh, 0), bytes32(borsh[4:]));
        (terms.blocksPerSlot, terms.slotBytes) = (uint8(borsh[72]), uint32(Borsh.u32(borsh, 73)));
        // No sum of 32-bit lengths can overflow.
        unchecked {
            terms.left = new uint16[](Borsh.u32(borsh, LEFT_OFFSET));
            uint256 offset = LEFT_OFFSET + 4;
            for (uint256 i = 0; i < terms.left.length; (i, offset) = (i + 1, offset + 2)) {
                terms.left[i] = Borsh.u16(borsh, offset);
                require(i == 0 || terms.left[i - 1] < terms.left[i], SeatsOutOfOrder());
            }
            terms.seated = new Seat[](Borsh.u32(borsh, offset));
            offset += 4;
            for (uint256 i = 0; i < terms.seated.length; i++) {
                uint16 number = Borsh.u16(borsh, offset);
                require(i == 0 || terms.seated[i - 1].number < number, SeatsOutOfOrder());
                // A name comes before the key, and its proof and a network key after it.
                offset += 6 + Borsh.u32(borsh, offset + 2);
                terms.seated[i] = Seat(number, borsh[offset:offset + 48]);
                offset += 48 + 96 + 32;
            }
        }
    }
}

struct Transfer {
    bytes32 id;
    bytes32 chain;
    bytes32 from;
    bytes32 to;
    uint64 amount;
    uint64 nonce;
    uint64 tag;
}

library Transfers {
    error NotATaggedTransfer();

    function readTagged(bytes calldata transfer) internal pure returns (Transfer memory) {
        require(transfer.length == 133 && transfer[124] == 0x01, NotATaggedTransfer());
        return Transfer({
            id: sha256(abi.encodePacked(hex"0f000000", "tessel/transfer", transfer)),
            chain: bytes32(transfer[:32]),
            from: bytes32(transfer[32:64]),
            to: bytes32(transfer[64:96]),
            amount: Borsh.u64(bytes8(transfer[96:104])),
            nonce: Borsh.u64(bytes8(transfer[112:120])),
            tag: Borsh.u64(bytes8(transfer[125:133]))
        });
    }
}

/// A leaf and a parent are hashed with different prefixes, so neither can pass for the other.
library Tree {
    error LeafOutsideTree();
    error PathLength();

    /// The root that `path` leads to from the transfer `id`, as leaf `index` of `count`.
    function climb(bytes32 id, uint256 index, uint256 count, bytes32[] calldata path)
        internal
        view
        returns (bytes32 node)
    {
        require(index < count, LeafOutsideTree());
        uint256 usedBytes;
        // In plain Solidity, the longest path takes a deposit over 100,000 gas.
        assembly ("memory-safe") {
            let input := mload(0x40)
            mstore8(input, 0)
            mstore(add(input, 1), id)
            if iszero(staticcall(gas(), 0x02, input, 33, 0, 32)) { revert(0, 0) }
            mstore8(input, 1)
            for { let last := sub(count, 1) } last { last := shr(1, last) } {
                // The last node of an odd level has no sibling.
                if iszero(gt(xor(index, 1), last)) {
                    let side := shl(5, and(index, 1))
                    mstore(add(add(input, 1), side), mload(0))
                    mstore(sub(add(input, 33), side), calldataload(add(path.offset, usedBytes)))
                    if iszero(staticcall(gas(), 0x02, input, 65, 0, 32)) { revert(0, 0) }
                    usedBytes := add(usedBytes, 32)
                }
                index := shr(1, index)
            }
            node := mload(0)
        }
        require(usedBytes / 32 == path.length, PathLength());
    }
}
