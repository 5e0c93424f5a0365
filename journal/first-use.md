# A first use, from the README alone

In a fresh clone and a fresh environment: install, start a scheduler on a loopback address with TLS
forced, add two analysts, run an xarray job as each, watch, drain a worker, and explain a failed task.
Every step worked in the end, and an analyst's attempt to drain a worker was refused in one clear
line. The dashboard's link and `/healthz` were checked, but the page was not opened in a browser.

| Stumble | What was done |
|---|---|
| `pip install .` does not bring xarray, which the first sentence advertises | The README installs both |
| It did not mention `status`, `drain`, `why` or `--tls` | It has the whole sequence, as commands |
| It started workers with the administrator's file, which the page on security warns against | It uses `worker.json` |
| Two `tidegraph worker` commands on one machine each took all of its memory as their limit | It shows `--count`, which divides the memory, once on each machine |
| `why` did not know the key in the error, as Dask had fused that task. The error's note had the other key, but not what it was for | The note says to give that one to `why` |
| `.compute()` on a persisted collection inside a task said only "Missing dependency persisted-..." | A note on the error gives the reason and the remedy, and a test follows that advice |
| An `object()` sentinel passed between tasks silently stopped being itself | Documented. It cannot be detected, as a copy is right for any other object |
| Nothing led to the pages on coming from Dask and on the guarantees | The README and the site's front page do |

Left as it is: the scheduler logs a line for every client that leaves, each `tidegraph status`
included. It is noisy, but it is also the operator's record of who was there.
