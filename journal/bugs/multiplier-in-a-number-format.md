# A number format's multiplier was read as a currency

**Symptom.** A cell that stores 4.2 and displays `4.2 K€` paid 4.2.

**Cause.** A text amount accepted only known currencies, but a number format any letters.

**Fix.** The text on each side of the displayed digits must be a currency. Test: `number_format_displays_no_text_but_a_currency`.

| option | result |
| --- | --- |
| Refuse a list of multipliers | Each missing one, such as `tkr` or `万`, pays a wrong amount. |
| Exactly the currencies of text amounts | It refuses the ordinary formats of many locales, such as `zł`, `kr` and `Fr.`. |
| Those, a list of local units, and the letters of a tag such as `[$Nfk-473]` | Chosen. A missing unit is an error that names the text. |

`K`, `L`, `M` and `T` are both currencies and multipliers, so they need a tag. The local units do not identify a currency column, where `R` or `S` usually means something else.

**Accounting style.** A table in which only the first row and the total show `$` was refused as mixed currencies. It is accepted if the total row has the first row's currency, because its sum
then states that all rows have it. Without that row, the first could be the only foreign amount, so the error remains.
