# Has as many workers as could be used. It needs KEDA, and a Prometheus that scrapes the scheduler.
apiVersion: keda.sh/v1alpha1
kind: ScaledObject
metadata:
  name: tidegraph-worker
spec:
  scaleTargetRef: { name: tidegraph-worker }
  minReplicaCount: 0
  maxReplicaCount: 100
  pollingInterval: 10
  cooldownPeriod: 120 # before the last one goes
  advanced:
    horizontalPodAutoscalerConfig:
      behavior:
        scaleDown: # a few at a time, so that the others can take their data
          stabilizationWindowSeconds: 120
          policies: [{ type: Percent, value: 25, periodSeconds: 60 }]
  triggers: # whichever asks for the most pods wins
    - type: prometheus
      metadata:
        serverAddress: &prometheus http://prometheus-operated.monitoring:9090
        ignoreNullValues: "false" # a scheduler that is away is no reason to shrink
        query: max(tidegraph_wanted_slots{resources="none"})
        threshold: "8" # a pod's slots
    - type: prometheus
      metadata:
        serverAddress: *prometheus
        ignoreNullValues: "false"
        query: max(tidegraph_wanted_memory_bytes)
        threshold: "34359738368" # a pod's memory
    - type: prometheus
      metadata:
        serverAddress: *prometheus
        ignoreNullValues: "false"
        query: max(tidegraph_wanted_machines)
        threshold: "1"
