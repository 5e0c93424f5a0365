# These wait for the secret tidegraph-worker; docs/deploying.md says how to make it.
apiVersion: apps/v1
kind: Deployment
metadata:
  name: tidegraph-worker
spec:
  # It has no replicas, so that applying it again does not undo the scaling.
  strategy:
    # A draining worker needs somewhere to put its data.
    rollingUpdate: { maxSurge: 25%, maxUnavailable: 0 }
  selector:
    matchLabels: &labels
      app.kubernetes.io/name: tidegraph
      app.kubernetes.io/component: worker
  template:
    metadata:
      labels: *labels
    spec:
      terminationGracePeriodSeconds: 40 # the drain's grace, and time to exit
      shareProcessNamespace: true # so that something reaps the processes that tasks leave behind
      automountServiceAccountToken: false # tasks could read it
      enableServiceLinks: false # they would define variables named TIDEGRAPH_*
      securityContext:
        runAsNonRoot: true
        runAsUser: 10001
        fsGroup: 10001
      containers:
        - name: worker
          image: tidegraph:0.5.0
          args: [worker]
          env: # the memory limit is the container's
            - { name: TIDEGRAPH_CLUSTER_FILE, value: /credentials/worker.json }
            - { name: TIDEGRAPH_HIDE, value: /credentials } # the file is replaced as it is updated
            - { name: TIDEGRAPH_LISTEN, value: "0.0.0.0:7787" }
            - { name: TIDEGRAPH_SLOTS, value: "8" } # few large pods move less than many small
            - { name: TIDEGRAPH_DRAIN_GRACE, value: "30" }
            - { name: TIDEGRAPH_SPILL_DIR, value: /scratch }
            - { name: TIDEGRAPH_LOG_DIR, value: /scratch/logs }
            - { name: TIDEGRAPH_MESSAGE_FORMAT, value: json }
            - name: TIDEGRAPH_MACHINE # so that spare copies of values go to other nodes
              valueFrom: { fieldRef: { fieldPath: spec.nodeName } }
            - name: TIDEGRAPH_LABEL
              valueFrom: { fieldRef: { fieldPath: metadata.name } }
          ports:
            - { name: peers, containerPort: 7787 }
          # There is no liveness probe: the scheduler's lease judges that, and a worker that
          # has lost its lease joins again by itself.
          startupProbe:
            tcpSocket: { port: peers }
            periodSeconds: 2
            failureThreshold: 60
          resources:
            requests: { cpu: "8", memory: 32Gi }
            limits: { memory: 32Gi }
          securityContext:
            allowPrivilegeEscalation: false
            capabilities: { drop: [ALL] }
          volumeMounts:
            - { name: credentials, mountPath: /credentials, readOnly: true }
            - { name: scratch, mountPath: /scratch }
            - { name: checkpoints, mountPath: /checkpoints }
      volumes:
        - name: credentials
          secret: { secretName: tidegraph-worker, defaultMode: 0440 }
        - name: scratch
          emptyDir: {}
        - name: checkpoints
          persistentVolumeClaim: { claimName: tidegraph-checkpoints }
---
# When nodes are emptied, a worker that drains needs others to stay and take its data.
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: tidegraph-worker
spec:
  maxUnavailable: 25%
  unhealthyPodEvictionPolicy: AlwaysAllow
  selector:
    matchLabels:
      app.kubernetes.io/name: tidegraph
      app.kubernetes.io/component: worker
