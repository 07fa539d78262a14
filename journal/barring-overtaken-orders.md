# Barring an order that its cancel has overtaken

An overloaded gateway or leader sheds an order and passes its cancel on. If the refusal is lost, the order is sent again and rests.
A command does not say when it was signed, so the ledger cannot tell that copy from a new order.

The last option was built, and a sequence number limits what it bars.

| Option | Verdict |
| --- | --- |
| Each sender settles an order before it resends it | Every client must change, and released ones stay wrong |
| A cancel bars orders by their deadlines | Lives differ by kind and by setting. A maker with short ones would have every new quote refused |
| A cancel that finds nothing bars its client id | Makers reuse ids, and `cancel_all` names none |
| A sequence number in the request id | It is exact, but only for new clients |
| The leader remembers what it shed | A new leader does not, and none sees what a gateway shed |
| **Whoever sheds an order names it with the signer's next cancel, and the leader revokes it in that block** | Chosen |

- **It is a `revoke` that a replica signs,** so logs and records keep their formats. It names an order by its signer, its request id and what a cancel may call it, so shedding one that opens risk hashes nothing.
- **Memory is by connection.** An order is shed before its signature is checked, and a forged one must not burden another connection's cancel.
- **A gateway gains a little.** While it carries a signer's fresh cancel, it can bar any order of that signer that it has seen, and [that the cancel could have overtaken](bugs/overload/carrier-of-a-cancel-stops-a-close.md). The order gets a receipt that says so.
- **It is bounded,** and a cancel is never refused for want of room here. Past [the limits](../docs/limits.md#a-leaders-queues) a resend can still run. To displace an order with 3 s to live, a flood must add 350,000 a second.
- **It does not order commands that nobody shed.** A client must still resend its unanswered commands in order, ahead of new ones.

Version 6 replaced all of this with [the sequence number](cheap-overload.md).
