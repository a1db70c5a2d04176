// SPDX-License-Identifier: Apache-2.0
pragma solidity 0.8.39;

import {ECDSA} from "@openzeppelin/contracts/utils/cryptography/ECDSA.sol";

/// The watchers' addresses, ascending, and how many of them must sign.
struct Roster {
    address[] watchers;
    uint8 threshold;
}

/// The parties who look at Tessel for the contract. They act only by signing, so silence is never consent.
abstract contract Watchers {
    error NoMajority();
    error ThresholdOutOfReach();
    error WatchersOutOfOrder();
    error TooFewWatchers();
    error SignersOutOfOrder();
    error NotAWatcher();

    event WatchersNamed(uint256 indexed generation, Roster roster);

    Roster private current;
    mapping(address => uint256 generation) private namedIn;
    /// How many rosters there have been. A consent to the next is good only once. It comes last, so that it shares a
    /// word with `frozen`, which each payment reads too.
    uint64 public generation;

    constructor(Roster memory first) {
        install(first);
    }

    function roster() external view returns (Roster memory) {
        return current;
    }

    /// The watchers name their successors. Otherwise lost keys would add up, and stop the bridge for good.
    function replaceWatchers(Roster calldata next, bytes[] calldata signatures) external {
        checkWatchers("watchers", abi.encode(generation, next), signatures);
        install(next);
    }

    /// Reverts unless enough watchers signed `terms` as a statement of this `kind`, in the order of their addresses.
    function checkWatchers(string memory kind, bytes memory terms, bytes[] calldata signatures) internal view {
        require(signatures.length >= current.threshold, TooFewWatchers());
        bytes32 digest = keccak256(abi.encode("tessel/watcher", block.chainid, address(this), kind, terms));
        address last;
        for (uint256 i = 0; i < signatures.length; i++) {
            address signer = ECDSA.recoverCalldata(digest, signatures[i]);
            require(namedIn[signer] == generation, NotAWatcher());
            require(signer > last, SignersOutOfOrder());
            last = signer;
        }
    }

    /// With a majority, two branches are both vouched for only if some watcher signs for both.
    function install(Roster memory next) private {
        require(2 * uint256(next.threshold) > next.watchers.length, NoMajority());
        require(next.threshold <= next.watchers.length, ThresholdOutOfReach());
        generation++;
        address last;
        for (uint256 i = 0; i < next.watchers.length; i++) {
            require(next.watchers[i] > last, WatchersOutOfOrder());
            last = next.watchers[i];
            namedIn[last] = generation;
        }
        current = next;
        emit WatchersNamed(generation, next);
    }
}
