# The baseline

The first version that kept the promises is commit
`6ea11628e2f500a9c607b877628bc9dd96622796`. Later work is measured against it, and the results are in
[the tables](tables-of-one-machine.md).

Tasks a second on an idle 32-core AMD EPYC virtual machine: 100,000 zero-work tasks, 8 B values,
16 workers, three runs. `dca8b11`, an early step in making it faster, took turns with the baseline.

| | tree | stencil | shuffle |
|---|---|---|---|
| `6ea1162` | 78,788; 150,964; 117,322 | 55,749; 69,465; 53,067 | 75,221; 89,902; 98,586 |
| `dask+lean` | 3,294; 4,620; 3,994 | 2,627; 3,307; 2,793 | 3,090; 3,764; 3,916 |
| `ray` | 4,694; 5,490; 4,576 | 3,975; 4,558; 4,207 | 4,532; 4,787; 4,186 |
| `dca8b11` | 204,349; 157,519; 155,244 | 85,564; 75,194; 71,782 | 145,893; 119,619; 126,095 |

By medians the baseline was 29, 20 and 24 times Dask, so it missed 25x on two shapes of three.
Its runs on the tree differ by almost two times, so one run proves little on this machine.

| One run each | `6ea1162` | `dca8b11` |
|---|---|---|
| Stencil of 2 million tasks | 31.7 s | 25.2 s |
| All workers but one killed | 18.2 s | 15.8 s |
| Round trip, over Ray's 2.5 ms | 0.82 | 0.97 |

To repeat it, in a checkout of that commit with `pip install -c constraints.txt -e '.[bench]'`:

```sh
B="python -m benchmarks"
$B compare --engines tidegraph,dask+lean,ray --shapes tree,stencil,shuffle --sizes 8B --repeats 1
$B compare --engines tidegraph --shapes stencil --tasks 2M --sizes 8B --repeats 1
$B last-worker
$B round-trip --engines tidegraph,ray
```
