// SPDX-License-Identifier: Apache-2.0
pragma solidity 0.8.39;

import {Bls} from "./Bls.sol";

/// One epoch's validators. A number may be vacant.
struct Members {
    uint256 size;
    /// The numbers in use, as a bitmap that ends with the byte of the highest.
    bytes seats;
    bytes sumOfKeys;
    /// The address of each page of keys, packed. Epochs share the pages in which nobody has sat down.
    bytes pages;
}

using Seating for Members global;

/// Keeps members as the code of accounts, where a key is read for 112 gas and not 8,400.
library Seating {
    error PageNotStored();
    error BitmapLength();
    error SpareBits();

    /// A newcomer pays to copy its page, and a certificate to open each page that has an absentee (journal entry 200).
    uint256 internal constant PAGE_KEYS = 16;

    function load(address account) internal view returns (Members memory) {
        if (account == address(0)) return Members(0, "", Bls.identity(), "");
        return abi.decode(account.code, (Members));
    }

    function store(Members memory members) internal returns (address) {
        return storeAsCode(abi.encode(members));
    }

    /// S1.
    function quorum(Members memory members) internal pure returns (uint256) {
        return members.size - members.size / 3;
    }

    /// How many of these members' keys still have their seats in `later`.
    function stayingIn(Members memory members, Members memory later) internal view returns (uint256 count) {
        (bytes memory key, bytes memory laterKey) = (Bls.identity(), Bls.identity());
        for (uint256 member = 0; member < 8 * members.seats.length; member++) {
            if (!members.has(member) || !later.has(member)) continue;
            copyKey(members.pages, member, key, 0);
            copyKey(later.pages, member, laterKey, 0);
            if (keccak256(key) == keccak256(laterKey)) count++;
        }
    }

    function has(Members memory members, uint256 member) internal pure returns (bool) {
        return member / 8 < members.seats.length && members.seats[member / 8] & bitOf(member) != 0;
    }

    /// The number must be vacant, and `page` its page, which the caller then stores with `setPage`.
    function seat(Members memory members, uint256 member, bytes memory key, bytes memory page) internal view {
        members.seats = padded(members.seats, member / 8 + 1);
        members.seats[member / 8] |= bitOf(member);
        members.sumOfKeys = Bls.add(members.sumOfKeys, key);
        members.size++;
        assembly ("memory-safe") {
            mcopy(add(add(page, 32), mul(mod(member, PAGE_KEYS), 128)), add(key, 32), 128)
        }
    }

    /// The number must be in use. Its key stays in the page, where nothing reads it.
    function unseat(Members memory members, uint256 member) internal view returns (bytes memory key) {
        key = Bls.identity();
        copyKey(members.pages, member, key, 0);
        members.sumOfKeys = Bls.add(members.sumOfKeys, Bls.negate(key));
        members.size--;
        bytes memory seats = members.seats;
        seats[member / 8] &= ~bitOf(member);
        while (seats.length > 0 && seats[seats.length - 1] == 0) {
            assembly ("memory-safe") {
                mstore(seats, sub(mload(seats), 1))
            }
        }
    }

    /// A copy of the page that has this number's place.
    function pageOf(Members memory members, uint256 member) internal view returns (bytes memory) {
        members.pages = padded(members.pages, 20 * (member / PAGE_KEYS + 1));
        return padded(accountOf(members.pages, member).code, PAGE_KEYS * Bls.KEY_BYTES);
    }

    function setPage(Members memory members, uint256 member, bytes memory page) internal {
        (bytes memory pages, bytes memory account) = (members.pages, abi.encodePacked(storeAsCode(page)));
        assembly ("memory-safe") {
            mcopy(add(add(pages, 32), mul(div(member, PAGE_KEYS), 20)), add(account, 32), 20)
        }
    }

    /// The sum of the keys of the members who are not among `signers`. Reverts unless that bitmap fits.
    function absentFrom(Members memory members, bytes calldata signers)
        internal
        view
        returns (bytes memory sum, uint256 count)
    {
        (bytes memory seats, bytes memory pages) = (members.seats, members.pages);
        require(signers.length == seats.length, BitmapLength());
        sum = new bytes(2 * Bls.KEY_BYTES);
        unchecked {
            for (uint256 i = 0; i < seats.length; i++) {
                require(signers[i] & ~seats[i] == 0, SpareBits());
                uint256 absentees = uint8(seats[i] & ~signers[i]);
                for (uint256 member = 8 * i; absentees != 0; (member, absentees) = (member + 1, absentees >> 1)) {
                    if (absentees & 1 == 0) continue;
                    copyKey(pages, member, sum, Bls.KEY_BYTES);
                    Bls.accumulate(sum);
                    count++;
                }
            }
        }
        assembly ("memory-safe") {
            mstore(sum, 128)
        }
    }

    function copyKey(bytes memory pages, uint256 member, bytes memory into, uint256 offset) private view {
        address page = accountOf(pages, member);
        assembly ("memory-safe") {
            extcodecopy(page, add(add(into, 32), offset), mul(mod(member, PAGE_KEYS), 128), 128)
        }
    }

    function accountOf(bytes memory pages, uint256 member) private pure returns (address page) {
        assembly ("memory-safe") {
            page := shr(96, mload(add(add(pages, 32), mul(div(member, PAGE_KEYS), 20))))
        }
    }

    function bitOf(uint256 member) private pure returns (bytes1) {
        return bytes1(0x01) << (member % 8);
    }

    function padded(bytes memory data, uint256 length) private pure returns (bytes memory) {
        return data.length < length ? bytes.concat(data, new bytes(length - data.length)) : data;
    }

    /// The data begins with padding, which is STOP, so the account does nothing if it is called.
    function storeAsCode(bytes memory data) private returns (address account) {
        // PUSH2 length, DUP1, PUSH1 10, PUSH0, CODECOPY, PUSH0, RETURN: returns all after these ten bytes.
        bytes memory creation = abi.encodePacked(hex"61", uint16(data.length), hex"80600a5f395ff3", data);
        assembly ("memory-safe") {
            account := create(0, add(creation, 32), mload(creation))
        }
        require(account != address(0), PageNotStored());
    }
}
