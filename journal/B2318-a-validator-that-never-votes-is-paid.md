# B2318. A validator that never votes is paid

**Found by** a model, in [entry 420](420-orders-settings-and-pay.md) and [entry 610](610-an-operators-first-day.md).

**How it showed.** A validator that answers the roll call and never votes earns its wage. That no leader can cut another out of its wage is only argued. Under version 10, with short epochs, an incumbent could.

**Cause.** A certificate needs only a quorum, so an absent signature does not tell an idle validator from a distant one.

**Open.** The second part was never attacked.
