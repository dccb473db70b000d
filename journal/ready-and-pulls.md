# Readiness after a start, and a pull's cancels

## A cluster that was ready and took no order

After a start with no witness, new orders wait up to 2.5 s for the venues' lists. That includes the first start after `init`,
and routers reported `ready` meanwhile. With every venue up, the wait ended within 0.1 s of the logons. A venue that is away or lags makes it long.

| Option | Outcome |
|---|---|
| Skip the check at the first start | Rejected. A folder copied just after `init` and put back later looks the same, and its forgotten submits would trade again. |
| Report `ready` only once every leader takes orders | Chosen. Each leader says so in its role notice. No protection changes. |

## A pull that looked like lost history

`admin pull` cancels without the log, which is also the sign of a restore. A leader can hear of those cancels from a venue before the
pulling router's kill request reaches it.

| Option | Outcome |
|---|---|
| Wait a moment for a kill request before concluding | Rejected. Trading would go on after a real restore, and the pulling router may be away for days. |
| Stop at once, name both causes, and take it back when the request comes | Chosen. Any other sign turns it into a loss that no pull takes back. |

The price is that a restore which forgot only cancels, followed by a pull, ends with the kill switch on but no loss reported.
