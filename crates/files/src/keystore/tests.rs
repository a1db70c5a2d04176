use serde_json::{Value, json};

use super::*;

const PASSWORD: &str = "𝔱𝔢𝔰𝔱𝔭𝔞𝔰𝔰𝔴𝔬𝔯𝔡🔑";
const SECRET: &str = "000000000019d6689c085ae165831e934ff763ae46a2a6c172b3f1b60a8ce26f";
const PUBLIC: &str =
    "9612d7a727c9d0a22e185a1c768478dfe919cada9266988cb32359c11f2b7b27f4ae4040902382ae2910c15e2b420d07";
const SALT: &str = "d4e56740f876aef8c010b86a40d5f56745a118d0906a34e69aec8c0db1cb8fa3";
/// The same secret, as @chainsafe/bls-keystore 3.1.0 sealed it, with cheap settings for scrypt.
const FOREIGN: &str = include_str!("chainsafe.json");
const FOREIGN_PASSWORD: &str = "pässwörd ﬁ";

fn open(file: Value, password: &str) -> Result<Option<String>> {
    let key = serde_json::from_value::<Keystore>(file)?.open(&Password::new(password))?;
    Ok(key.map(|key| hex::encode(key.to_bytes())))
}

#[test]
fn both_of_the_standards_vectors_are_opened_and_made_again() {
    for (kdf, params, checksum, sealed) in [
        (
            "scrypt",
            json!({ "dklen": 32, "n": 262_144, "p": 1, "r": 8, "salt": SALT }),
            "d2217fe5f3e9a1e34581ef8a78f7c9928e436d36dacc5e846690a5581e8ea484",
            "06ae90d55fe0a6e9c5c3bc5b170827b2e5cce3929ed3f116c2811e6366dfe20f",
        ),
        (
            "pbkdf2",
            json!({ "dklen": 32, "c": 262_144, "prf": "hmac-sha256", "salt": SALT }),
            "8a9f5d9912ed7e75ea794bc5a89bca5f193721d30868ade6f73043c6ea6febf1",
            "cee03fde2af33149775b7223e7845e4fb2c8ae1792e5f99fe9ecf474cc8c16ad",
        ),
    ] {
        let iv = json!({ "iv": "264daa3f303d7259501c93d997d84fe6" });
        let crypto = json!({
            "kdf": { "function": kdf, "params": params, "message": "" },
            "checksum": { "function": "sha256", "params": {}, "message": checksum },
            "cipher": { "function": "aes-128-ctr", "params": iv, "message": sealed },
        });
        let file =
            json!({ "crypto": crypto, "pubkey": PUBLIC, "path": "", "uuid": random_uuid(), "version": 4 });
        assert_eq!(open(file, PASSWORD).unwrap().unwrap(), SECRET);

        let Crypto { kdf, cipher, .. } = serde_json::from_value(crypto.clone()).unwrap();
        let key = SecretKey::from_bytes(&hex::decode(SECRET).unwrap()).unwrap();
        let sealed =
            Crypto::seal_with(&key.to_bytes(), &Password::new(PASSWORD), kdf.function, cipher.function);
        let ours = Keystore::around(&key, sealed.unwrap());
        assert_eq!((json!(ours.crypto), ours.pubkey.as_deref()), (crypto, Some(PUBLIC)));
    }
}

#[test]
fn another_programs_keystore_opens_with_its_password_alone() {
    let try_with = |password| open(serde_json::from_str(FOREIGN).unwrap(), password).unwrap();
    assert_eq!(try_with("pa\u{308}sswörd\u{7f} fi\u{85}\r\n").unwrap(), SECRET);
    assert_eq!([try_with("pässwördﬁ"), try_with("")], [None, None]);
}

#[test]
fn a_damaged_keystore_gives_no_key() {
    for (pointer, value, complaint) in [
        ("/crypto/cipher/params/iv", json!("00".repeat(16)), "its secret is not"),
        ("/crypto/cipher/params/iv", json!("00"), "16 bytes"),
        ("/crypto/cipher/function", json!("aes-256-gcm"), "unknown variant"),
        ("/crypto/kdf/params/n", json!(1_u64 << 62), "out of range"),
        ("/crypto/kdf/params/n", json!(1_025), "out of range"),
        ("/crypto/kdf/params/r", json!(0), "out of range"),
        ("/crypto/kdf/params/dklen", json!(16), "under 32"),
        ("/pubkey", json!(PUBLIC.replace('9', "8")), "not that of its `pubkey`"),
        ("/version", json!(3), "version"),
    ] {
        let mut file: Value = serde_json::from_str(FOREIGN).unwrap();
        *file.pointer_mut(pointer).unwrap() = value;
        let error = open(file, FOREIGN_PASSWORD).unwrap_err().to_string();
        assert!(error.contains(complaint), "{pointer}: {error}");
    }
}
