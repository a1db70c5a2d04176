// SPDX-License-Identifier: Apache-2.0
pragma solidity 0.8.39;

/// BLS12-381 signatures in Ethereum's proof-of-possession scheme, on the precompiles of EIP-2537.
/// Points are as the precompiles take them: uncompressed, with each coordinate padded to 64 bytes.
library Bls {
    error PrecompileFailed();
    error IdentityKey();
    error BadSignature();

    uint256 internal constant KEY_BYTES = 128;

    address private constant MODEXP = address(0x05);
    address private constant G1_ADD = address(0x0b);
    address private constant G1_MULTIPLY = address(0x0c);
    address private constant G2_ADD = address(0x0d);
    address private constant PAIRING = address(0x0f);
    address private constant MAP_TO_G2 = address(0x11);

    uint256 private constant ORDER = 0x73eda753299d7d483339d80809a1d80553bda402fffe5bfeffffffff00000001;
    /// The field's prime, in two words.
    uint256 private constant P_HIGH = 0x1a0111ea397fe69a4b1ba7b6434bacd7;
    uint256 private constant P_LOW = 0x64774b84f38512bf6730d2a0f6b0f6241eabfffeb153ffffb9feffffffffaaab;
    bytes private constant MINUS_GENERATOR =
        hex"0000000000000000000000000000000017f1d3a73197d7942695638c4fa9ac0f"
        hex"c3688c4f9774b905a14e3a3f171bac586c55e83ff97a1aeffb3af00adb22c6bb"
        hex"00000000000000000000000000000000114d1d6855d545a8aa7d76c8cf2e21f2"
        hex"67816aef1db507c96655b9d5caac42364e6f38ba0ecb751bad54dcd6b939c2ca";

    /// Reverts unless `signature` is by `key`. The pairing itself refuses a point outside its subgroup.
    function verify(bytes memory key, bytes memory tag, bytes memory message, uint256[8] calldata signature)
        internal
        view
    {
        // The pairing takes the identity, which would sign anything.
        require(keccak256(key) != keccak256(identity()), IdentityKey());
        bytes memory pairs = abi.encodePacked(key, hashToCurve(tag, message), MINUS_GENERATOR, signature);
        require(uint256(bytes32(run(PAIRING, pairs))) == 1, BadSignature());
    }

    function identity() internal pure returns (bytes memory) {
        return new bytes(KEY_BYTES);
    }

    function add(bytes memory one, bytes memory other) internal view returns (bytes memory) {
        return run(G1_ADD, bytes.concat(one, other));
    }

    function negate(bytes memory key) internal view returns (bytes memory) {
        return run(G1_MULTIPLY, abi.encodePacked(key, ORDER - 1));
    }

    /// Adds the second key of `pair` to the first, in place: a certificate needs this 400 times.
    function accumulate(bytes memory pair) internal view {
        assembly ("memory-safe") {
            // Only a lack of gas can fail this, since every stored key has been through a pairing.
            if iszero(staticcall(gas(), 0x0b, add(pair, 32), 256, add(pair, 32), 128)) { revert(0, 0) }
        }
    }

    /// The 48 bytes that stand for a key in the genesis: x, with flags for compression and for the larger y.
    function compress(bytes memory key) internal pure returns (bytes memory) {
        (uint256 xHigh, uint256 xLow, uint256 yHigh, uint256 yLow) =
            abi.decode(key, (uint256, uint256, uint256, uint256));
        (uint256 halfHigh, uint256 halfLow) = (P_HIGH >> 1, (P_HIGH << 255) | (P_LOW >> 1));
        bool larger = yHigh > halfHigh || (yHigh == halfHigh && yLow > halfLow);
        return abi.encodePacked(uint128(xHigh | (uint256(larger ? 0xa0 : 0x80) << 120)), xLow);
    }

    /// BLS12381G2_XMD:SHA-256_SSWU_RO_ of RFC 9380. The map clears the cofactor of each half, which
    /// gives the same sum as clearing it afterwards.
    function hashToCurve(bytes memory tag, bytes memory message) private view returns (bytes memory) {
        bytes32[8] memory words = expand(tag, message);
        bytes memory first = run(MAP_TO_G2, bytes.concat(reduce(words[0], words[1]), reduce(words[2], words[3])));
        bytes memory second = run(MAP_TO_G2, bytes.concat(reduce(words[4], words[5]), reduce(words[6], words[7])));
        return run(G2_ADD, bytes.concat(first, second));
    }

    /// expand_message_xmd, to 256 bytes.
    function expand(bytes memory tag, bytes memory message) private pure returns (bytes32[8] memory words) {
        bytes memory suffix = abi.encodePacked(tag, uint8(tag.length));
        bytes32 seed = sha256(abi.encodePacked(new bytes(64), message, uint16(256), uint8(0), suffix));
        bytes32 previous;
        for (uint8 i = 0; i < 8; i++) {
            words[i] = previous = sha256(abi.encodePacked(seed ^ previous, i + 1, suffix));
        }
    }

    /// 64 bytes modulo the prime, as their first power.
    function reduce(bytes32 high, bytes32 low) private view returns (bytes memory) {
        return run(MODEXP, abi.encodePacked(abi.encode(64, 1, 64, high, low), uint8(1), P_HIGH, P_LOW));
    }

    function run(address precompile, bytes memory input) private view returns (bytes memory output) {
        bool succeeded;
        (succeeded, output) = precompile.staticcall(input);
        // Where the precompile does not exist, the call succeeds and returns nothing.
        require(succeeded && output.length > 0, PrecompileFailed());
    }
}
