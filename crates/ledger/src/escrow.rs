//! A block's wages, and the transfers from escrows that its operations call for. Nobody signs them.

use tessel_protocol::{Address, Chain, Serial, SignedTransfer, Transfer, WalletSignature};

use crate::compact::Compact;
use crate::{Draft, Executed, InvalidBlock};

impl Draft {
    /// Makes these payments, and returns their bytes. Any that fails is left out.
    pub fn pay(&mut self, payments: &[Transfer]) -> Vec<u8> {
        let mut bytes = Vec::new();
        self.may_mint = true;
        for &transfer in payments {
            if let (Address::MINT, Serial::Order(number)) = (transfer.from, transfer.serial()) {
                let wage = Compact::wage(self.recipient(transfer.to), transfer.amount, number);
                _ = self.write(&wage, &transfer, || transfer.id(), &mut bytes, usize::MAX);
                continue;
            }
            let unsigned = SignedTransfer::new(transfer, WalletSignature([0; 64]));
            self.number_of(&transfer.from)
                .and_then(|from| self.include(from, &unsigned, &mut bytes, usize::MAX));
        }
        bytes
    }

    /// As [`Self::apply`], for a body that must hold these payments. An id covers its nonce, so an escrow's cannot
    /// come twice. The mint has no nonce, so its transfers are compared as a list.
    pub fn apply_paying(
        mut self,
        payments: &[Transfer],
        body: &[u8],
        chain: &Chain,
    ) -> Result<Executed, InvalidBlock> {
        if payments.is_empty() {
            return self.apply(body, chain);
        }
        let is_wage = |transfer: &&Transfer| transfer.from == Address::MINT;
        let unsigned = Transfer::ids(payments.iter().filter(|it| !is_wage(it)));
        self.may_mint = true;
        let executed = self.run(body, |batch| {
            let signed = batch.iter().filter(|(_, id, _)| !unsigned.contains(id));
            chain.scheme().verify_transfers(&Vec::from_iter(signed.copied()))
        })?;
        if !executed.transfers.list().iter().filter(is_wage).eq(payments.iter().filter(is_wage)) {
            return Err(InvalidBlock::Wages);
        }
        let is_paid = unsigned.iter().all(|id| executed.transfers.ids().contains(id));
        is_paid.then_some(executed).ok_or(InvalidBlock::Malformed)
    }
}
