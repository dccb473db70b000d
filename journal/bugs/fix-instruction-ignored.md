# FIX ignored instructions that it had never heard of

**Found by** a model-run tester of 0.7.0, on real processes.

**How it showed.** A buy with a TriggerPrice (1102) bought at once. A bid with a DisplayQty (1138) rested whole. An order in dollars with a RoundingModulus (469) bought an odd lot.

**Cause.** The router had a list of fields to refuse, made from FIX 4.4's dictionary, and ignored all others. Many engines send later versions' fields in FIX 4.4. A mass cancel had such a list too, so a field like SecurityType was dropped, and the cancel ended more than it asked for.

**Fix.** `Ignorable` lists what may be ignored: labels, booking details, descriptions of the instrument and user-defined fields. In an order, a replacement or a mass cancel, any other field that the router does not read is refused.
A mass cancel may describe its instrument only beside a Symbol. The list has the labels of FIX 4.2 and 5.0 that engines commonly add, such as ClientID (109) and ManualOrderIndicator (1028).

**Cost.** An engine that sends a harmless standard field which the list lacks gets a reject that names the tag. A cancel of one order still ignores every other field, since none can make it do harm.

**Tests.** `StandardFieldsTest`. Its cases for other versions' fields and for mass cancels fail without the fix, and `whatEnginesPutOnEveryMessageIsIgnored` holds the other side.
