# Checkpoints and datasets outlive every worker here, as when spot machines all go at once.
apiVersion: v1
kind: PersistentVolumeClaim
metadata:
  name: tidegraph-checkpoints
spec:
  accessModes: [ReadWriteMany] # name a storageClassName that has this, if the default one does not
  resources:
    requests: { storage: 500Gi }
