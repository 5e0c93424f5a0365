# From the top of the repository: docker build -f deploy/Dockerfile -t tidegraph:0.5.0 .
#
# Tasks import their libraries on the workers, so use the analysts' version of Python, and add
# their libraries with --build-arg PACKAGES="...". Run it with `docker run --init`, so that
# something reaps the processes that tasks leave behind.
ARG PYTHON=3.12
FROM python:${PYTHON}-slim

ARG PACKAGES="pandas xarray zarr"
COPY pyproject.toml constraints.txt README.md LICENSE /tmp/tidegraph/
COPY src /tmp/tidegraph/src
# PACKAGES is a list of words, and constraints.txt pins their versions.
# hadolint ignore=SC2086,DL3013
RUN pip install --no-cache-dir -c /tmp/tidegraph/constraints.txt /tmp/tidegraph ${PACKAGES} \
    && useradd --create-home --uid 10001 tidegraph \
    && install -d -o tidegraph /home/tidegraph/work

USER 10001
WORKDIR /home/tidegraph/work
ENTRYPOINT ["tidegraph"]
CMD ["--help"]
