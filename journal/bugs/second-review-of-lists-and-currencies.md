# Address lists still named a bystander, and payrolls mixed currencies

**Found by** a model that tested the second fix of these files.

| file | cause | fix |
| --- | --- | --- |
| `Smith, John,VICTIM,unknown` under `name,victim,address` | A shift counted only before another address | From the third column on, every extra cell counts |
| `DAMAGED,VICTIM` and `ADDRESS (thief),VICTIM` | A second address needed an intact prefix, and no text after it | Any long first word counts, unless it is hexadecimal |
| `Bitcoin` and `Ether` under `Coin name` | `name` marked a column of people | Not beside a word such as `coin` |
| `eur (1.08)` and `kr 11.20` under `Valuta` | They counted as dates | Any letter case and local units count as currencies |

Tests: `row_without_its_own_address_is_named` and `coin_names_and_units_with_rates_are_currencies`.

**Cost.** With the address in the third column or later, an unquoted comma in a note after it is an error too.
