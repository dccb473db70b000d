# An upload took dates for symbols, and delisted venues that it had no column for

**Found by** a model-run tester of the operator's tools.

**How it showed.** `DEC-2031` was replaced by `Dec-31`. A sheet with alder's column alone took a contract with no symbols off birch, and a purchase then paid 0.60 for 0.50.

**Cause.** The parts of a date were compared as text. A contract with no symbols was treated like a new one.

**Fix.** Months are compared as numbers, and years without their centuries. A contract with no symbols keeps its own name on each venue that has no column.

**Cost.** A new symbol that looks like the old one's date must be written as `="..."`.

**Test.** `DeskCsvEditTest`.
