// SPDX-License-Identifier: Apache-2.0
pragma solidity 0.8.39;

import {ERC20} from "@openzeppelin/contracts/token/ERC20/ERC20.sol";
import {Hashes} from "@openzeppelin/contracts/utils/cryptography/Hashes.sol";

import {Transfer as Deposit, Transfers} from "./Formats.sol";
import {LightClient} from "./LightClient.sol";
import {Start} from "./Validators.sol";
import {Roster} from "./Watchers.sol";

/// Mints one token for each unit that is paid to the vault on Tessel. It has no owner, and calls no other
/// contract: a recipient can neither refuse a payment nor re-enter it.
contract Bridge is ERC20("Bridged Tessel", "TSL"), LightClient {
    error TagTaken();
    error AnotherChain();
    error NotToTheVault();
    error FromTheVault();
    error UnknownTag();
    error AlreadyPaid();

    event Registered(uint64 indexed tag, address indexed recipient);

    /// The Ed25519 key of the Tessel address that takes deposits. It must serve no other bridge.
    bytes32 public immutable vault;
    mapping(uint64 tag => address) public recipientOf;
    /// A bit for each sender's nonce. That also stops a deposit's rival on another branch, which an id would not.
    mapping(bytes32 senderAndWord => uint256) private paidNonces;

    constructor(Start memory start, bytes32 vaultKey, uint32 delay, Roster memory first)
        LightClient(start, delay, first)
    {
        vault = vaultKey;
    }

    function decimals() public pure override returns (uint8) {
        return 0;
    }

    /// A transfer's tag has 64 bits, too few for an address, so a recipient takes its tag here first.
    function register(address recipient) external {
        uint64 tag = tagOf(recipient);
        require(recipientOf[tag] == address(0), TagTaken());
        recipientOf[tag] = recipient;
        emit Registered(tag, recipient);
    }

    /// A hash and not a counter, so that nobody can take another's tag by getting in first after a reorganization.
    function tagOf(address recipient) public view returns (uint64) {
        return uint64(bytes8(keccak256(abi.encode(block.chainid, address(this), recipient))));
    }

    /// Pays a transfer, in Borsh, that is leaf `index` of `count` in a block that is believed. Anyone may call it.
    function pay(bytes calldata borsh, uint32 index, uint32 count, bytes32[] calldata path) external {
        Deposit memory deposit = Transfers.readTagged(borsh);
        require(deposit.chain == chain, AnotherChain());
        require(deposit.to == vault, NotToTheVault());
        require(deposit.from != vault, FromTheVault());
        checkFinal(deposit.id, index, count, path);
        address recipient = recipientOf[deposit.tag];
        require(recipient != address(0), UnknownTag());

        (bytes32 word, uint256 bit) = placeOf(deposit.from, deposit.nonce);
        uint256 paid = paidNonces[word];
        require(paid & bit == 0, AlreadyPaid());
        paidNonces[word] = paid | bit;
        _mint(recipient, deposit.amount);
    }

    function isPaid(bytes32 sender, uint64 nonce) external view returns (bool) {
        (bytes32 word, uint256 bit) = placeOf(sender, nonce);
        return paidNonces[word] & bit != 0;
    }

    function placeOf(bytes32 sender, uint64 nonce) private pure returns (bytes32 word, uint256 bit) {
        return (Hashes.efficientKeccak256(sender, bytes32(uint256(nonce >> 8))), 1 << (nonce & 0xff));
    }
}
