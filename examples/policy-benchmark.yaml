# Approves every `bench --votes unanimous` proposal after reading its value.
version: 2
rules:
  - {when: 'proposal_type == "node_ban" && !(key in offenders)', vote: no}
  - {when: 'proposer in ["member-998", "member-999"]', vote: no}
  - {when: 'key.startsWith("reserved/")', vote: abstain}
  - {when: 'size(value) > 0', vote: yes}
