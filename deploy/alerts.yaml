# Prometheus alert rules. Every control member exports the whole cluster, so each
# rule first merges the members. Control decides what is an alarm; the control room
# and `kestrel status` say what to do about each.
groups:
  - name: kestrel
    rules:
      - alert: KestrelCritical
        expr: max without (instance) (kestrel_alarm{severity="critical"}) == 1
        labels: {severity: critical}
        annotations:
          summary: "Data is being lost, or soon will be: {{ $labels.name }}"
          description: Run `kestrel status` for what to do.
      - alert: KestrelWarning
        expr: max without (instance) (kestrel_alarm{severity="warning"} unless ignoring (severity) kestrel_alarm_acknowledged == 1) == 1
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "A fault has not cleared by itself: {{ $labels.name }}"
          description: Run `kestrel status` for what to do.
      # Repair is so quick that the alarm store_damage ends before KestrelWarning would fire.
      - alert: KestrelDiskDamage
        expr: max without (instance) (increase(kestrel_store_damaged_segments_total[1h])) > 0
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.node }} has found damaged files within the last hour."
          description: They are repaired from the other copy. If this recurs, `kestrel node retire` the store and replace its disk.
      - alert: KestrelLiveTimeLow
        expr: max without (instance) (kestrel_live_time_ratio) < 0.99
        labels: {severity: critical}
        annotations:
          summary: "Only {{ $value | humanizePercentage }} of events are taken whole."
          description: kestrel_alarm_party names the board, feeder or node at fault.
      - alert: KestrelNoLeader
        expr: max without (instance) (kestrel_control_up) == 0 or absent(kestrel_control_up)
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: No control leader answers, so stage two has stopped and the buffer is filling.
          description: Start the control nodes. A majority of them goes on within half a minute, if the stores answer.
      - alert: KestrelResidenceHigh
        expr: >
          max without (instance, of) (kestrel_residence_seconds{of="p99"})
          > 0.5 * max without (instance, of) (kestrel_residence_seconds{of="limit"})
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: Events stay in the readouts for over half of the time that their memory allows.
          description: Look for slow or silent farm nodes and stores, or lower the rate.
      - alert: KestrelBufferFullWithinAnHour
        expr: max without (instance) (predict_linear(kestrel_buffer_fill_ratio[15m], 3600) > 1 and kestrel_buffer_fill_ratio > 0.3)
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: At this pace the buffer fills within an hour.
          description: Resume stage two if it is held, add farm nodes or stores, or switch to a tighter menu.
