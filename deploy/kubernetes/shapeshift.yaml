# Three nodes. deploy/README.md says how to make the two secrets, and what to change.

# Names for the nodes. They must resolve before a node is ready, or no cluster could form.
apiVersion: v1
kind: Service
metadata:
  name: shapeshift-peers
spec:
  clusterIP: None
  publishNotReadyAddresses: true
  selector: { app: shapeshift }
  ports:
    - { name: peer, port: 7500 }
---
# For devices and the HTTP API. Put an ingress that ends TLS and passes WebSockets in front of it.
apiVersion: v1
kind: Service
metadata:
  name: shapeshift
spec:
  selector: { app: shapeshift }
  ports:
    - { name: http, port: 7400 }
---
# While one replica is down, another that restarts waits for it. So: one at a time.
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: shapeshift
spec:
  maxUnavailable: 1
  selector:
    matchLabels: { app: shapeshift }
---
# Only nodes may reach the peer port. To narrow who may reach the other, give its rule a `from`.
apiVersion: networking.k8s.io/v1
kind: NetworkPolicy
metadata:
  name: shapeshift
spec:
  podSelector:
    matchLabels: { app: shapeshift }
  policyTypes: [Ingress]
  ingress:
    - ports: [{ port: 7400 }]
    - ports: [{ port: 7500 }]
      from:
        - podSelector:
            matchLabels: { app: shapeshift }
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: shapeshift
spec:
  serviceName: shapeshift-peers
  replicas: 3
  # No founder is ready until all of them run. Updates still go one pod at a time.
  podManagementPolicy: Parallel
  minReadySeconds: 10
  selector:
    matchLabels: { app: shapeshift }
  template:
    metadata:
      labels: { app: shapeshift }
    spec:
      # Otherwise the Service above would add SHAPESHIFT_ variables of its own.
      enableServiceLinks: false
      automountServiceAccountToken: false
      # The preStop hook takes 10 s of this, and the node at most 21 s.
      terminationGracePeriodSeconds: 45
      securityContext:
        runAsNonRoot: true
        runAsUser: 65532
        runAsGroup: 65532
        fsGroup: 65532
        fsGroupChangePolicy: OnRootMismatch
        seccompProfile: { type: RuntimeDefault }
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              labelSelector:
                matchLabels: { app: shapeshift }
      topologySpreadConstraints:
        - maxSkew: 1
          topologyKey: topology.kubernetes.io/zone
          whenUnsatisfiable: ScheduleAnyway
          labelSelector:
            matchLabels: { app: shapeshift }
      containers:
        - name: shapeshift
          image: shapeshift:0.5.0
          args:
            - serve
            - --data=/data/node
            - --auth-key=/auth/shapeshift.key.pub
            # The ingress provides TLS. Without one, give --tls-cert and --tls-key instead.
            - --tls-proxy=true
            - --seeds=shapeshift-0.shapeshift-peers:7500,shapeshift-1.shapeshift-peers:7500,shapeshift-2.shapeshift-peers:7500
            - --advertise=$(POD).shapeshift-peers:7500
            - --peer-ca=/certs/ca.crt
            - --peer-cert=/certs/$(POD).shapeshift-peers.crt
            - --peer-key=/certs/$(POD).shapeshift-peers.key
          env:
            - name: POD
              valueFrom:
                fieldRef: { fieldPath: metadata.name }
            # Kubernetes copies this label from the pod's machine. deploy/README.md says from which release.
            - name: SHAPESHIFT_ZONE
              valueFrom:
                fieldRef: { fieldPath: "metadata.labels['topology.kubernetes.io/zone']" }
            - { name: GOMEMLIMIT, value: 6GiB }
            # For photos and other files, name a bucket, and give the pods its keys or a role: see docs/files.md.
            # - { name: SHAPESHIFT_FILES, value: "https://s3.eu-west-2.amazonaws.com/example-files" }
          ports:
            - { name: http, containerPort: 7400 }
            - { name: peer, containerPort: 7500 }
          # Kubernetes stops a pod while it is still taking it out of the Service, so the node serves on meanwhile.
          lifecycle:
            preStop:
              sleep: { seconds: 10 }
          # A restart does not cure a node that is not ready, so liveness asks less.
          startupProbe:
            httpGet: { path: /healthz, port: http }
            periodSeconds: 2
            failureThreshold: 300
          livenessProbe:
            httpGet: { path: /healthz, port: http }
            timeoutSeconds: 5
            failureThreshold: 6
          readinessProbe:
            httpGet: { path: /readyz, port: http }
            periodSeconds: 2
          resources:
            requests: { cpu: "2", memory: 8Gi }
            limits: { memory: 8Gi }
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: { drop: [ALL] }
          volumeMounts:
            - { name: data, mountPath: /data }
            - { name: auth, mountPath: /auth, readOnly: true }
            - { name: certs, mountPath: /certs, readOnly: true }
      volumes:
        - name: auth
          secret: { secretName: shapeshift-auth }
        - name: certs
          secret: { secretName: shapeshift-peers, defaultMode: 288 } # r--r-----
  volumeClaimTemplates:
    - metadata: { name: data }
      spec:
        accessModes: [ReadWriteOnce]
        resources:
          requests: { storage: 100Gi }
