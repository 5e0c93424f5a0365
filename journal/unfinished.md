# Unfinished work

Three designs are built and merged with each other, but have never been through all of CI, alone or together. The manual and the changelog already describe them. Each page says what is left, and which tests fail or have not run.

| Design | What is left |
|---|---|
| [An analyst's modules as an image](modules-as-an-image.md) | [The image](unfinished-images.md) |
| [Cancelling that does not interrupt a writer](cancelling-does-not-interrupt.md) | [Cancelling](unfinished-cancelling.md) |

Before they are released, all of CI must pass, and an independent tester must check the promises under faults and review [the changed checks](changed-checks.md#undoing-lost-runs).
