"""A black-box check of the promises that QuorumPay makes to its clients.

It is written from the documentation alone, and shares no code with the product. A run records what
clients send and receive while processes fail, and `checks` then judges the record offline.
"""
