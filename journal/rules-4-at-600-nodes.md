# Rules version 4 on 600 nodes

## The question

Release 0.3.0 collapsed on 600 nodes under delayed votes, and 126 nodes had hidden such a collapse before. Version 4 removes the search that
caused it, but has costs that grow with the number of voters: a record per voter and block, which every node verifies and counts, and receipts
with thousands of records. One machine has the cores for 22 nodes, and the simulator charges neither storage nor the API.

Do 600 one-core nodes give every proposal its expected outcome for three minutes of delayed votes at 3,000/s, through a weight change and a pause
of the three heaviest nodes? If not, which thread takes the time?
