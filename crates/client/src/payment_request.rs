//! What a payee asks for, as a URI. docs/protocol/formats.md specifies it.

use std::{fmt, str::FromStr};

use tessel_protocol::{Address, Chain, ChainId};

const SCHEME: &str = "tessel";
const MAX_BYTES: usize = 1024;
/// A parameter whose name starts so promises not to change the payment.
const IGNORED: &str = "x-";

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct PaymentRequest {
    pub chain: ChainId,
    pub to: Address,
    /// `None` leaves it to the payer.
    pub amount: Option<u64>,
    pub tag: Option<u64>,
}

/// None quotes a value, which by a slip may be a secret.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum PaymentRequestError {
    #[error("a payment request starts with `tessel:`")]
    Scheme,
    #[error("the request is longer than {MAX_BYTES} characters")]
    TooLong,
    #[error("the request has a space, a line break or another character that does not belong; copy it again")]
    Character,
    #[error("the request's address is mistyped")]
    Address,
    #[error("the request's address is a key of low order, for which anyone can sign")]
    WeakAddress,
    #[error("the request does not end with `chain=` and a chain's whole id, so it may have been cut short")]
    Cut,
    #[error("the request has an unknown parameter `{0}`, which could change the payment")]
    Unknown(String),
    #[error("the request has `{0}` twice")]
    Twice(String),
    #[error("the request's `{0}` is not a whole number under 2^64, in plain digits with no leading zero")]
    Number(String),
    #[error("the request is for another chain, {asked}, and this is {own}")]
    OtherChain { asked: ChainId, own: ChainId },
}

impl PaymentRequest {
    /// Reads a request, and refuses it unless it is for this chain.
    pub fn read(text: &str, chain: &Chain) -> Result<Self, PaymentRequestError> {
        let request: Self = text.parse()?;
        request.check_on(chain).map(|()| request)
    }

    pub fn check_on(&self, chain: &Chain) -> Result<(), PaymentRequestError> {
        let (asked, own) = (self.chain, chain.id());
        if asked == own { Ok(()) } else { Err(PaymentRequestError::OtherChain { asked, own }) }
    }
}

impl FromStr for PaymentRequest {
    type Err = PaymentRequestError;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let rest = after_scheme(text)?;
        let (address, query) = rest.split_once('?').ok_or(Self::Err::Cut)?;
        let to: Address = address.parse().map_err(|_| Self::Err::Address)?;
        if to.is_weak() {
            return Err(Self::Err::WeakAddress);
        }
        let mut parameters = query.split('&');
        let chain = parameters.next_back().and_then(|last| last.strip_prefix("chain=")?.parse().ok());
        let mut request = Self { chain: chain.ok_or(Self::Err::Cut)?, to, amount: None, tag: None };
        for parameter in parameters.filter(|it| !it.starts_with(IGNORED)) {
            let (name, value) = parameter.split_once('=').unwrap_or((parameter, ""));
            let field = match name {
                "amount" => &mut request.amount,
                "tag" => &mut request.tag,
                "chain" => return Err(Self::Err::Twice(name.into())),
                _ => return Err(Self::Err::Unknown(name.chars().take(24).collect())),
            };
            let number = value.parse().ok().filter(|number: &u64| number.to_string() == value);
            if field.replace(number.ok_or_else(|| Self::Err::Number(name.into()))?).is_some() {
                return Err(Self::Err::Twice(name.into()));
            }
        }
        Ok(request)
    }
}

/// What follows `tessel:`, in lower case if it was all in capitals, as some scanners give it.
fn after_scheme(text: &str) -> Result<String, PaymentRequestError> {
    let parts = text.trim_ascii().split_once(':').filter(|(scheme, _)| scheme.eq_ignore_ascii_case(SCHEME));
    let (_, rest) = parts.ok_or(PaymentRequestError::Scheme)?;
    if !rest.bytes().all(|byte| byte.is_ascii_graphic() && byte != b'#') {
        return Err(PaymentRequestError::Character);
    }
    if text.len() > MAX_BYTES {
        return Err(PaymentRequestError::TooLong);
    }
    let is_in_capitals = !rest.bytes().any(|byte| byte.is_ascii_lowercase());
    Ok(if is_in_capitals { rest.to_ascii_lowercase() } else { rest.into() })
}

/// The chain comes last, so that a request that is cut short never reads as one for less, or for no tag.
impl fmt::Display for PaymentRequest {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{SCHEME}:{}?", self.to)?;
        for (name, value) in [("amount", self.amount), ("tag", self.tag)] {
            value.map_or(Ok(()), |value| write!(f, "{name}={value}&"))?;
        }
        write!(f, "chain={}", self.chain)
    }
}
