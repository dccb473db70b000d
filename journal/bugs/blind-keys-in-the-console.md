# Keys typed without looking can still send an order that was not meant

Open. Each was seen in Chromium on a real cluster. In the first three, the send button named the order that left.

| Keys | What happens | A likely fix |
|---|---|---|
| After an order, a name without its slash that reads as a side and a size, such as `S12`, then Enter and the next order | It trades the old contract. | After a refusal, treat `B` and `S` as lost keys, as the amendment's dialog does. |
| After an order, `C12` without its slash, then Esc in place of Enter, and the next order | It trades the old contract. | Treat a letter in an empty size as a lost key. |
| Esc, Down, Esc and an order, where Down was meant for the list of contracts but the focus was on nothing | It trades the old contract. | Count a lost arrow as a key that chooses. |
| `A`, Tab, `1` and a doubled Enter | The order is amended to any price before its warning can be read. | Ignore a confirmation within 0.6 s of the warning. |
| A refused amendment, then Delete to cancel the order | Delete empties the selected field, with no stop, and the order keeps working. The dialog stays open. | Count Delete as a lost key after a refusal. |

A failed kill's dialog also says that `admin pull 0` cancels the desk's children. With no leader at all, that command first asks to be run again with the rescue key.
