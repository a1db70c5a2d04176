//! The transfers from escrows that a block's operations call for. Nobody signs them.

use tessel_protocol::{Chain, SignedTransfer, Transfer, WalletSignature};

use crate::{Draft, Executed, InvalidBlock};

impl Draft {
    /// Makes these payments, and returns their bytes. Any that fails is left out.
    pub fn pay(&mut self, payments: &[Transfer]) -> Vec<u8> {
        let mut bytes = Vec::new();
        for &transfer in payments {
            let unsigned = SignedTransfer { transfer, signature: WalletSignature([0; 64]) };
            self.number_of(&transfer.from)
                .and_then(|from| self.include(from, &unsigned, &mut bytes, usize::MAX));
        }
        bytes
    }

    /// As [`Self::apply`], for a body that must hold these payments. An id covers its nonce, so none can come twice.
    pub fn apply_paying(
        self,
        payments: &[Transfer],
        body: &[u8],
        chain: &Chain,
    ) -> Result<Executed, InvalidBlock> {
        if payments.is_empty() {
            return self.apply(body, chain);
        }
        let unsigned = Vec::from_iter(payments.iter().map(Transfer::id));
        let executed = self.run(body, |batch| {
            let signed = batch.iter().filter(|(_, id, _)| !unsigned.contains(id));
            chain.scheme().verify_transfers(&Vec::from_iter(signed.copied()))
        })?;
        let is_paid = unsigned.iter().all(|id| executed.transfers.ids().contains(id));
        is_paid.then_some(executed).ok_or(InvalidBlock::Malformed)
    }
}
