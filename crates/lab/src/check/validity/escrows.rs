//! E9, E11: the checker's own reckoning of which transfers a block may hold that their senders have not signed.

use anyhow::{Result, bail, ensure};
use tessel_protocol::{Chain, Operation, Rules, SeatRequest, Transfer};

/// Each order that an owner has signed makes its own transfer, and each proved offence one burn at most, in their order.
/// Whose deposit that is, `check::seats` judges.
pub fn check(chain: &Chain, rules: Rules, operations: &[Operation], unsigned: &[Transfer]) -> Result<()> {
    let mut unsigned = unsigned.iter().peekable();
    for operation in operations {
        match operation {
            Operation::Change(_) => ensure!(operations.len() == 1, "they are not one"),
            _ if rules < Rules::V6 => bail!("rules {rules} have no seats"),
            Operation::Request(request) if let SeatRequest::Order { order, signature } = &**request => {
                ensure!(order.owner.verify(&order.id().0, signature), "an order is not signed by its owner");
                ensure!(unsigned.next() == Some(&order.transfer()), "an order lacks its transfer");
            }
            Operation::Accuse { epoch, culprit, offence } => {
                let convicts = |then: Chain| {
                    offence.culprits(&then).contains(*culprit) && offence.clone().verify(&then).is_ok()
                };
                ensure!(chain.in_epoch(*epoch).is_some_and(convicts), "an accusation is false");
                unsigned.next_if(|it| it.from == it.to && it.amount == 0 && it.tag.is_none());
            }
            Operation::Request(_) | Operation::Present { .. } => {}
        }
    }
    ensure!(
        unsigned.next().is_none(),
        "a transfer is not signed by its sender, and no operation calls for it"
    );
    Ok(())
}
