# Keeping the documentation and deployment files true

Nothing here was a matter of speed. The problem is that such files rot without anyone noticing.

- **The pages are the examples.** Tests cut the code out of the tutorial, the README and the Slurm
  guide and run it, shell blocks included. Including scripts into pages was the alternative, but
  would leave them empty when read in the repository.
- **MkDocs**, because the pages were already Markdown with Mermaid diagrams. A hook lists whatever
  pages exist, and turns links into the rest of the repository into paths, after checking them.
  Its theme is maintained only until May 2027; a move to the successor must replace that hook.
- **A schema passes a manifest that cannot start.** So tests also check each `TIDEGRAPH_*` variable
  against the command line, check grace periods against the drain, and run the pods' commands as
  plain processes. That caught a wrong command in the first draft of the guide. No container engine or
  running systemd was to hand, and `docs/deploying.md` says what was only validated.
- **Slurm runs in namespaces of its own.** It binds to whatever the host's name resolves to, so the
  sandbox renames the host to keep it on loopback. Process ids are private too, so no job outlives it.
- **Figures are generated into the pages.** Typed by hand, each new run added a paragraph, until three
  pages held 100 commit hashes and the README divided rates taken at different sizes. A MkDocs hook would
  have left the tables empty in the repository, so `benchmarks.publish` rewrites marked blocks and a test
  compares them. Most runs in `targets.csv`, `night.csv` and `chaos.csv` had no file: they were copied from
  those pages, at the precision printed there.

## CI in three lanes

Run one after another, the stages took 28 minutes on 32 cores, most of which were idle for most of that. `.ci/run` now installs and lints, and then runs three lanes of stages.
Each lane has a third of the cores to itself, so that the simulator cannot starve a test that times a real cluster. No stage was changed. The first run took 14 minutes,
with lanes of 732, 722 and 395 s, and stages were then moved to even them out. It still takes 14 minutes, two of them for installing. With fewer than 24 cores the lanes run in turn.

## The bugs' tests

`make test-bugs` runs after the lanes, on every core, sixteen tests at a time. Its scripts mostly wait, for about 80 minutes in all, and use 35 minutes of processor time.
In one lane they would have had under a core each, and many judge by the clock. The stage took 319 s on a busy machine, and about 33 GB at its peak, most of it for the 200 workers of H12.
The longest tests take two minutes, and start first.
