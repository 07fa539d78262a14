# Stops that keep working, and amendments that count fills

**Stops.** A fired stop was one immediate-or-cancel order. Makers requote after the mark moves and stops fire in the mark's own block, so on a gap there
was often no bid: replaying five real crash days lost 22 of 72 stops.

| Option | Verdict |
| --- | --- |
| Rest it on the book at its limit | Its limit follows the mark, and the next move leaves it stranded |
| Index fired stops by limit, and wake them when the book reaches it | Needs one index for prices and one for slippage, and still needs a timer for stale links and margin |
| **Try it again every 100 ms** | Chosen. One mechanism covers every cause. Tries of one account in one market are 10 ms apart, so 100,000 hopeless stops cost 100 tries a second |

Stops also fired in order of market and then price, so one account's flood held up everyone's. Now only each account's first stop is indexed by
price, and accounts take turns. Behind 100,000 stops, or a stream of 66,000 a second, another trader's stop now fills within 50 ms.
A stop that is already due when placed skips the price index, or many accounts sending those could stay ahead of everyone in it.

A stop fires only if the mark is still at its level when its turn comes. Remembering every level that the mark touched needs a second cursor
for orders placed since, and a miss leaves the stop in place with the mark on its good side.

**Amendments.** `amend` names the size left, and its bytes cannot say which fills the sender knew of. Refusing it after any fill would stop
released programs repricing a partly filled order. Reading it as a total would cut the orders of those that follow the documents. It is now capped so that
the total never passes the larger of the old total and `size`. That keeps every amendment that asks for no more than is left, and costs only topping up after a fill.
The new `modify` takes a total, as FIX does.

A price for a market stop was silently ignored. Moving the trigger to it was tempting, but a program that passed any price just to resize
its stop would have had it fire, or never fire. It is refused.

**Orders that cannot fill.** Cancelling them eagerly means visiting orders on every move in prices, change in position and change in margin. Instead the two
things that they could harm, post-only orders and funding samples, check makers with the code that a taker uses.

**Deposits.** The first 64 orders of an account were free, and an account cost a millionth of a dollar, so 156,250 keys filled the venue. Each order now needs
$0.15, just under the old $10 for 64, so large accounts need no more than before.
