# Keys typed without looking could send an order that was not meant

Fixed; `LostKeyTest` has the cases. Each was seen in Chromium on a real cluster. In the first three, the send button named the order that left.

| Keys | What happened | The fix |
|---|---|---|
| After an order, a name without its slash that reads as a side and a size, such as `S12`, then Enter and the next order | It trades the old contract. | While the ticket asks for a missing limit, `B`, `S`, `Y` and `N` are lost keys. |
| After an order, `C12` without its slash, then Esc in place of Enter, and the next order | It trades the old contract. | Esc closes the contract if a figure holds a name. |
| Esc, Down, Esc and an order, where Down was meant for the list of contracts but the focus was on nothing | It trades the old contract. | Count a lost arrow as a key that chooses. |
| `A`, Tab, `1` and a doubled Enter | The order is amended to any price before its warning can be read. | Only the button confirms it. That needs no timer, unlike the first idea of ignoring Enter for 0.6 s. |
| A refused amendment, then Delete to cancel the order | Delete empties the selected field, with no stop, and the order keeps working. The dialog stays open. | Count Delete as a lost key after a refusal. |

A failed kill's dialog now also says that `admin pull` may ask to be run again with the rescue key.
