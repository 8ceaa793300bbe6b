# One node. A second replica would sign with the same keys, so each node has its own namespace.
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: cirrane
spec:
  replicas: 1
  # The default policy gives no new image to a pod that is not ready, and no pod is while the ledger lacks a quorum.
  podManagementPolicy: Parallel
  serviceName: cirrane-api
  selector:
    matchLabels: { app: cirrane }
  template:
    metadata:
      labels: { app: cirrane }
    spec:
      automountServiceAccountToken: false
      terminationGracePeriodSeconds: 20
      securityContext:
        runAsNonRoot: true
        fsGroup: 10001
        fsGroupChangePolicy: OnRootMismatch
        seccompProfile: { type: RuntimeDefault }
      containers:
        - name: node
          image: cirrane
          # For a new ledger, run 'cirrane recover --new-ledger' once against the started pod.
          args: [node, --config, /etc/cirrane/node.json, --data-dir, /var/lib/cirrane/data]
          ports:
            - { name: peer, containerPort: 7400 }
            - { name: api, containerPort: 7401 }
          # There is no liveness probe: a node exits when it fails, and a restart does not speed up a recovery.
          readinessProbe:
            httpGet: { path: /v1/ready, port: api }
            timeoutSeconds: 6
          resources:
            requests: { cpu: "1", memory: 768Mi }
            limits: { memory: 1536Mi }
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: { drop: [ALL] }
          volumeMounts:
            - { name: configuration, mountPath: /etc/cirrane, readOnly: true }
            - { name: data, mountPath: /var/lib/cirrane }
            - { name: temporary, mountPath: /tmp }
      volumes:
        - name: configuration
          projected:
            defaultMode: 0440
            sources:
              - secret: { name: cirrane-keys }
              - configMap: { name: cirrane-configuration }
        - name: temporary
          emptyDir: {}
  volumeClaimTemplates:
    - metadata:
        name: data
      spec:
        accessModes: [ReadWriteOncePod]
        resources:
          requests: { storage: 400Gi }
---
# A node becomes ready only after its peers have reached it.
apiVersion: v1
kind: Service
metadata:
  name: cirrane-peer
spec:
  type: LoadBalancer
  publishNotReadyAddresses: true
  selector: { app: cirrane }
  ports:
    - { name: peer, port: 7400, targetPort: peer }
---
apiVersion: v1
kind: Service
metadata:
  name: cirrane-api
spec:
  clusterIP: None
  # `recover`, `status` and `ballots` need a node that is not ready. Clients fail over by themselves.
  publishNotReadyAddresses: true
  selector: { app: cirrane }
  ports:
    - { name: api, port: 7401, targetPort: api }
