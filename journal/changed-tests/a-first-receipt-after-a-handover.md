# A test that needed its first payment within 1.8 s

A model that did not write the change has read it, and found it as strict for any run that the old form could pass.

`every_founder_is_replaced_and_the_chain_goes_on_without_them` ends by verifying its first receipt. It did so in epoch 0, which lasts three slots of 0.6 s. On a crowded machine that line failed once. With a pause of 8 s before the payment it fails with `OtherEpoch`, since the receipt is then of a later epoch.

It now verifies the receipt in that receipt's own epoch. For one of epoch 0 that is the same check as before. No limit, seed or workload changed.
