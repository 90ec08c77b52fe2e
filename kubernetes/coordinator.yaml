apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: coordinator
spec:
  serviceName: longshore
  replicas: 3
  # After a full stop, no pod is ready until others run. Updates still go one pod at a time.
  podManagementPolicy: Parallel
  minReadySeconds: 10
  selector:
    matchLabels:
      app.kubernetes.io/name: longshore
      app.kubernetes.io/component: coordinator
  template:
    metadata:
      labels:
        app.kubernetes.io/name: longshore
        app.kubernetes.io/component: coordinator
        # Kubernetes replaces this with the machine's zone, if PodTopologyLabelsAdmission is on.
        topology.kubernetes.io/zone: default
    spec:
      automountServiceAccountToken: false
      enableServiceLinks: false
      securityContext:
        runAsNonRoot: true
        fsGroup: 65532
        fsGroupChangePolicy: OnRootMismatch
        seccompProfile: {type: RuntimeDefault}
      affinity:
        podAntiAffinity:
          # Two on one machine would fail together.
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              labelSelector:
                matchLabels:
                  app.kubernetes.io/name: longshore
                  app.kubernetes.io/component: coordinator
      topologySpreadConstraints:
        - topologyKey: topology.kubernetes.io/zone
          maxSkew: 1
          whenUnsatisfiable: ScheduleAnyway
          labelSelector:
            matchLabels:
              app.kubernetes.io/name: longshore
              app.kubernetes.io/component: coordinator
      containers:
        - name: longshore
          image: registry.example/longshore:RELEASE
          args:
            - serve
            - coordinator
            - --cluster=/etc/longshore
            - --data=/var/lib/longshore/coordinator
            - --name=$(POD)
            - --zone=$(ZONE)
            - --advertise=$(POD).longshore.$(NAMESPACE).svc:7400
            - --listen=:7400
            - --health-listen=:7401
          env:
            - name: POD
              valueFrom: {fieldRef: {fieldPath: metadata.name}}
            - name: NAMESPACE
              valueFrom: {fieldRef: {fieldPath: metadata.namespace}}
            - name: ZONE
              valueFrom: {fieldRef: {fieldPath: "metadata.labels['topology.kubernetes.io/zone']"}}
          envFrom:
            - secretRef: {name: longshore-store, optional: true}
          ports:
            - {name: longshore, containerPort: 7400}
            - {name: health, containerPort: 7401}
          readinessProbe:
            httpGet: {path: /readyz, port: health}
            periodSeconds: 2
            timeoutSeconds: 2
          livenessProbe:
            httpGet: {path: /healthz, port: health}
            timeoutSeconds: 5
            failureThreshold: 6
          resources:
            requests: {cpu: "2", memory: 4Gi}
            limits: {memory: 4Gi}
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: {drop: [ALL]}
          volumeMounts:
            - {name: data, mountPath: /var/lib/longshore}
            - {name: credentials, mountPath: /etc/longshore, readOnly: true}
      volumes:
        - name: credentials
          secret: {secretName: longshore-credentials, defaultMode: 0440}
  volumeClaimTemplates:
    - metadata:
        name: data
      spec:
        accessModes: [ReadWriteOnce]
        resources:
          requests: {storage: 20Gi}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: coordinator
spec:
  maxUnavailable: 1
  selector:
    matchLabels:
      app.kubernetes.io/name: longshore
      app.kubernetes.io/component: coordinator
