version: 1
rules:
  - name: proven offenders
    when: proposal_type == "node_ban" && key in offenders
    vote: yes
  - name: negative prices
    when: proposal_type == "tariff_parameter" && value.price < 0
    vote: no
  - name: price changes of at most 5%
    when: >
      proposal_type == "tariff_parameter" && current_version > 0
      && value.price >= current_value.price * 0.95
      && value.price <= current_value.price * 1.05
    vote: yes
  - name: other regions' dispatch
    when: proposal_type == "dispatch_rule" && !key.startsWith("north/")
    vote: abstain
default: manual
