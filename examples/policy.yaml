version: 2
rules:
  - name: scheduled or backdated changes
    when: effective_ms != null
    vote: manual
  - name: proven offenders
    when: proposal_type == "node_ban" && key in offenders
    vote: yes
  - name: negative prices
    when: proposal_type == "tariff_parameter" && value.price < 0
    vote: no
  # This rule reads the key's state, so its yes needs the proposal to name the current version.
  # Of two proposals for one version, only one can pass.
  - name: one price change of at most 5% in 30 days
    when: >
      proposal_type == "tariff_parameter" && current_version > 0
      && value.price >= current_value.price * 0.95
      && value.price <= current_value.price * 1.05
      && now_ms - current_changed_ms >= 30 * 86400000
      && (current_effective_ms == null || now_ms - current_effective_ms >= 30 * 86400000)
    vote: yes
  - name: other regions' dispatch
    when: proposal_type == "dispatch_rule" && !key.startsWith("north/")
    vote: abstain
default: manual
