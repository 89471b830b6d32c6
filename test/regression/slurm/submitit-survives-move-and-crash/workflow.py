import pathlib
import time

import submitit


def pass_gates() -> int:
    rank = submitit.JobEnvironment().global_rank
    for gate in ("move", "crash"):
        print(gate, flush=True)
        pathlib.Path(f"reached-{gate}-{rank}").touch()
        while not pathlib.Path(gate).exists():
            time.sleep(0.1)
    return 10 * rank


executor = submitit.AutoExecutor(folder="jobs/%j", cluster="slurm")
executor.update_parameters(timeout_min=20, nodes=2, tasks_per_node=1, slurm_mem="300M", slurm_partition="night")
job = executor.submit(pass_gates)
results = job.results()
while job.get_info(mode="force").get("State") == "RUNNING":
    time.sleep(0.1)
print(results, job.state, [line for line in job.task(0).stdout().splitlines() if line in ("move", "crash")])

executor.update_parameters(nodes=1, slurm_array_parallelism=2)
*squares, failing = executor.map_array(lambda number: number**3 // number, [1, 2, 3, 0])
print([task.result() for task in squares], type(failing.exception()).__name__)
