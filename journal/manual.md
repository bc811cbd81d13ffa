# The manual's layout, and its generated pages

**Problem.** Before 0.5.0, docs/ had 38 pages in one directory and guides/. The guides and operations pages had about 24,000 words by `wc -w`. The runbook alone had 5,000, and mixed alerts,
planned maintenance, sizing and recovery internals. The command and route tables were written by hand, and nothing compared them with the programs.

**Decision.** Pages are grouped by what the reader is doing: guides/ and operations/ are read in order, and reference/ is for look-up. A guide keeps its steps, and the warnings without which a reader loses money.
Keys, metrics, formats and error codes moved to the reference. Tuning constants that this journal already explains were deleted. The runbook has one heading per alert, in the order of `alerts.yml`.
The project has no public URL, so an alert's annotation is `runbook`, with a path, and not the usual `runbook_url`.

## Generators

| source | option | result |
| --- | --- | --- |
| clap | `clap-markdown` | Chosen. It is one call. |
| OpenAPI | `oasma` 0.4.3 | It failed on the gateway's document, at a response without a body. |
| OpenAPI | `openapi-to-md` 1.1.1 | It repeats each schema inside every route, as TypeScript with unresolved references. |
| OpenAPI | `openapi-markdown` 0.4.3 | It works, but its default output had 881 lines, mostly empty, for the wallet service. It would need our own template, and Python in a Rust test. |
| OpenAPI | A `minijinja` template | Chosen. It has about 80 lines, and runs in the same kind of `expect-test` test as the OpenAPI documents. |

Generation adds words: the four pages have about 18,000, most of them table syntax and repeated options.

## Following the merchant guide

Every command of the guide worked on a fresh devnet, as its test already showed. Departing from the script found what the text omitted. A refund to a new address failed for lack of the opening fee.
The guide did not say that a webhook's `certificate_file` is the input of a refund, that a partial refund needs its own key, or under which id a till must store a payment so that its webhook is not counted again.
It also named locks as the only cause of a late payment, although only the payer enforces a request's deadline.
