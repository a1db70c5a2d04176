//! Knowing a secret that was put where a name belongs, so that it is refused before any message can quote it.

use std::fmt;

use bip39::Language;

/// A mnemonic has at least 12 words. One with two mistakes is still easy to find.
const WORDS: usize = 12;
const KNOWN_WORDS: usize = 10;
/// A key has 64 digits. One that has lost a quarter of them is no longer safe to show either.
const KEY_DIGITS: usize = 48;

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Secret {
    Key,
    Keystore,
    Mnemonic,
    Url,
}

impl Secret {
    /// What the text looks like, if that is a secret. A path with a hash in it is none.
    pub fn of(text: &str) -> Option<Self> {
        let bare = text.trim_matches(|it: char| it.is_whitespace() || "\"'\u{feff}".contains(it));
        let digits = bare.bytes().filter(u8::is_ascii_hexdigit).count();
        if digits >= KEY_DIGITS && digits + 2 >= bare.len() && !bare.contains('/') {
            Some(Self::Key)
        } else if bare.starts_with('{') && bare.contains("\"crypto\"") {
            Some(Self::Keystore)
        } else if bare.contains("://") {
            Some(Self::Url)
        } else {
            is_mnemonic(text).then_some(Self::Mnemonic)
        }
    }
}

fn is_mnemonic(text: &str) -> bool {
    let text = text.to_lowercase();
    let words = text.split(|it: char| it.is_whitespace() || ",;\"'".contains(it));
    // Backups often number their words.
    let words = words.filter(|word| word.contains(char::is_alphabetic));
    let known = Vec::from_iter(words.map(|word| Language::English.find_word(word).is_some()));
    known.windows(WORDS).any(|run| run.iter().filter(|&&is_known| is_known).count() >= KNOWN_WORDS)
}

impl fmt::Display for Secret {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(match self {
            Self::Key => "a secret key",
            Self::Keystore => "a keystore",
            Self::Mnemonic => "a mnemonic",
            Self::Url => "a URL",
        })
    }
}
