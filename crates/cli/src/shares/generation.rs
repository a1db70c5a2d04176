//! Making a shared key with no dealer, by FROST's distributed key generation.
//!
//! Its second round needs private channels, and its first needs everyone to see the same messages. HPKE (RFC 9180)
//! gives both: a part opens only for its holder, from its sender, and if the two saw the same first round.
//! A holder's identifier is the hash of its HPKE key, and its proof of knowledge covers the identifier. So whoever
//! carries the folder cannot put in a key of their own without the holders' addresses coming out different.

use std::collections::BTreeMap;
use std::io::{Write, stderr};
use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use frost_ed25519::Identifier;
use frost_ed25519::keys::dkg::{self, round1, round2};
use hpke::{Deserializable, Kem as _, OpModeR, OpModeS, Serializable};
use hpke::{aead::ChaCha20Poly1305, kdf::HkdfSha256, kem::X25519HkdfSha256 as Kem};
use rand_core::OsRng;
use serde::{Deserialize, Serialize};
use tessel_node::seed;
use tessel_protocol::{Address, Hash};

use super::{Share, address_of, folder::Round};
use crate::keyfile::{self, Kind};
use crate::passwords::Protection;

const MAX_HOLDERS: i64 = 100;

type PrivateKey = <Kem as hpke::Kem>::PrivateKey;

/// Make a wallet with other holders, of whom a threshold must sign. Create your share's file, and print the address.
///
/// Each holder runs this on their own machine, and leaves it running while the folder is carried round. No machine
/// ever has the whole key. Pay nothing in until every holder has told you the same address.
#[derive(clap::Args)]
pub struct Generation {
    /// A new file for your share. It stays on this machine.
    file: PathBuf,
    /// How many holders must sign a transfer.
    #[arg(long, value_parser = clap::value_parser!(u16).range(2..=MAX_HOLDERS))]
    threshold: u16,
    /// How many holders there are.
    #[arg(long, value_parser = clap::value_parser!(u16).range(2..=MAX_HOLDERS))]
    holders: u16,
    /// A new folder, which the holders carry between them or all can reach.
    #[arg(long, value_name = "DIR")]
    folder: PathBuf,
    #[command(flatten)]
    protection: Protection,
}

/// A holder's first message.
#[derive(PartialEq, Serialize, Deserialize)]
struct Holder {
    threshold: u16,
    holders: u16,
    /// The HPKE key, which is for this one run.
    #[serde(with = "hex")]
    key: Vec<u8>,
    package: round1::Package,
}

/// A holder's second message: a part of each other holder's share.
type Parts = BTreeMap<Identifier, Part>;

#[derive(Serialize, Deserialize)]
struct Part {
    #[serde(with = "hex")]
    encapsulated: Vec<u8>,
    #[serde(with = "hex")]
    ciphertext: Vec<u8>,
}

impl Generation {
    pub fn run(self) -> Result<Address> {
        ensure!(
            self.threshold <= self.holders,
            "--threshold is more than --holders, so nobody could ever sign"
        );
        keyfile::check_new(&self.file)?;
        let home = tessel_node::files::folder_of(&self.file).canonicalize()?;
        let is_carried = self.folder.canonicalize().is_ok_and(|folder| home.starts_with(folder));
        ensure!(!is_carried, "your share must stay on this machine; name a file outside --folder");
        let password = self.protection.password()?;
        let share =
            self.generate().context("no share was made, and all holders must start again in a new folder")?;
        let text = keyfile::encrypt(Kind::Share, share.address, &serde_json::to_vec(&share)?, &password)?;
        seed::write_text(&self.file, &text)?;
        _ = writeln!(
            stderr(),
            "Back up {}, and take the folder to any holder who is still waiting.\n\
             Pay nothing in until all {} holders have told you this address themselves:",
            self.file.display(),
            self.holders
        );
        Ok(share.address)
    }

    fn generate(&self) -> Result<Share> {
        let (&Self { threshold, holders, .. }, (private, public)) = (self, Kem::gen_keypair());
        let key = public.to_bytes().to_vec();
        let own_id = Identifier::derive(&key)?;
        let (secret, package) = dkg::part1(own_id, holders, threshold, OsRng)?;
        let (place, mut others) = self.meet(&Holder { threshold, holders, key, package })?;
        let channels = Channels { private, view: Hash::of("tessel/holders", &serde_json::to_vec(&others)?) };
        others.remove(place);

        let packages = others.iter().map(|it| Ok((it.id()?, it.package.clone()))).collect::<Result<_>>()?;
        let (secret, parts) =
            dkg::part2(secret, &packages).context("a holder's first message is not valid")?;
        let sent = others.iter().map(|to| Ok((to.id()?, channels.seal(to, &parts[&to.id()?])?)));
        let round = Round::<Parts>::new(&self.folder, "parts", holders);
        round.put(place, &sent.collect::<Result<_>>()?)?;

        let mut messages = round.all();
        messages.remove(place);
        let received = others.iter().zip(&messages).map(|(from, parts)| {
            let part = parts.get(&own_id).and_then(|part| channels.open(from, part).ok());
            Ok((from.id()?, part.context("the holders have not all seen the same files")?))
        });
        let (own, group) = dkg::part3(&secret, &packages, &received.collect::<Result<_>>()?)
            .context("a holder has sent a wrong part")?;
        Ok(Share { address: address_of(group.verifying_key())?, own, group })
    }

    /// This holder's place, and everyone's first message.
    fn meet(&self, own: &Holder) -> Result<(usize, Vec<Holder>)> {
        let round = Round::new(&self.folder, "holder", self.holders);
        let agree = |&Holder { threshold, holders, .. }: &Holder| {
            let is_same = (threshold, holders) == (self.threshold, self.holders);
            ensure!(is_same, "another holder asks for {threshold} of {holders}");
            Ok(())
        };
        round.so_far().iter().try_for_each(agree)?;
        let place = round.join(own)?.context("the folder has all its holders already")?;
        let all = round.all();
        all.iter().try_for_each(agree)?;
        ensure!(all[place] == *own, "this holder's first message has been replaced");
        ensure!(all.iter().filter(|it| it.key == own.key).count() == 1, "this holder is in the folder twice");
        Ok((place, all))
    }
}

impl Holder {
    fn id(&self) -> Result<Identifier> {
        Ok(Identifier::derive(&self.key)?)
    }
}

/// This holder's end of a private channel to each other one.
struct Channels {
    private: PrivateKey,
    /// The hash of the whole first round.
    view: Hash,
}

impl Channels {
    fn seal(&self, to: &Holder, part: &round2::Package) -> Result<Part> {
        let (encapsulated, ciphertext) = hpke::single_shot_seal::<ChaCha20Poly1305, HkdfSha256, Kem>(
            &OpModeS::Auth((self.private.clone(), Kem::sk_to_pk(&self.private))),
            &Deserializable::from_bytes(&to.key)?,
            &self.view.0,
            &serde_json::to_vec(part)?,
            &[],
        )?;
        Ok(Part { encapsulated: encapsulated.to_bytes().to_vec(), ciphertext })
    }

    fn open(&self, from: &Holder, part: &Part) -> Result<round2::Package> {
        let plaintext = hpke::single_shot_open::<ChaCha20Poly1305, HkdfSha256, Kem>(
            &OpModeR::Auth(Deserializable::from_bytes(&from.key)?),
            &self.private,
            &Deserializable::from_bytes(&part.encapsulated)?,
            &self.view.0,
            &part.ciphertext,
            &[],
        )?;
        Ok(serde_json::from_slice(&plaintext)?)
    }
}
