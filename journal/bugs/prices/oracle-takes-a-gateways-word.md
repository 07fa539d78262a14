# An oracle took prices and refusals on a gateway's word

Found by an independent test of the clients, by reading.

**How it showed.** `--walk` and `--still` signed whatever mark the gateway listed, and one false refusal ended any oracle.

**Cause.** Only the ids in the listings were checked.

**Fix.** Made-up prices start from a proven state, and a walk asks for one whenever the listed prices are not its own. A gateway's refusal is logged and the report is made again, unless it is `not_allowed` and the deployment file lacks the key.

**Cost.** Such a proof takes up to a second, during which nothing is reported. A walk behind a gateway does not adopt a suspect price. A reporter that was removed logs refusals until it is stopped.

**Test.** `an_oracle_makes_up_no_price_from_a_gateways_word` and `an_oracle_outlives_a_gateways_refusals`.
