# The catalog: notes that wait by the million

Past 3 million waiting notes the index spilled to three Pebble keys a note. With 12 million waiting, a note cost a node 71 µs against 45.
Fetches took 22% of its CPU and compactions 13%. The catalog replaces those keys with a few sorted files.
