package trial

import (
	"cmp"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	specs "github.com/opencontainers/runtime-spec/specs-go"
	apps "k8s.io/api/apps/v1"
	core "k8s.io/api/core/v1"
	networking "k8s.io/api/networking/v1"
	policy "k8s.io/api/policy/v1"
	"sigs.k8s.io/yaml"
)

// A pod runs its first container as a kubelet would.
type pod struct {
	*machine
	name, namespace, ip string
	template            core.PodTemplateSpec
	volumes             map[string]string // their folders
	running             *container
}

// install renders a chart, and prepares its pods. Each object must fit Kubernetes' own types. A Secret is the folder of its name.
func (m *machine) install(release, chart string, flags ...string) (pods []*pod) {
	m.Helper()
	chart = filepath.Join("..", "..", "deploy", "charts", chart)
	rendered := m.run("helm", append([]string{"template", release, chart}, flags...)...)
	m.run("helm", append([]string{"lint", "--strict", chart}, flags...)...)
	for text := range strings.SplitSeq(rendered, "\n---\n") { // in the order of installation
		var head struct{ Kind string }
		m.ok(yaml.Unmarshal([]byte(text), &head))
		object := map[string]any{
			"ConfigMap": new(core.ConfigMap), "StatefulSet": new(apps.StatefulSet), "Deployment": new(apps.Deployment), "Service": new(core.Service),
			"NetworkPolicy": new(networking.NetworkPolicy), "PodDisruptionBudget": new(policy.PodDisruptionBudget), "PodMonitor": new(any), "PrometheusRule": new(any),
		}[head.Kind]
		if err := yaml.UnmarshalStrict([]byte(text), object); err != nil || object == nil {
			m.Fatalf("%v in\n%s", err, text)
		}
		switch o := object.(type) {
		case *core.ConfigMap:
			m.ok(os.MkdirAll(m.path("maps", o.Name), 0o755))
			for name, text := range o.Data {
				m.write(m.path("maps", o.Name, name), text)
			}
		case *apps.StatefulSet:
			for i := range *o.Spec.Replicas {
				pods = append(pods, m.newPod(fmt.Sprint(o.Name, "-", i), o.Spec.ServiceName, o.Spec.Template, o.Spec.VolumeClaimTemplates))
			}
		case *apps.Deployment:
			for i := range *o.Spec.Replicas {
				pods = append(pods, m.newPod(fmt.Sprint(o.Name, "-", i), o.Name, o.Spec.Template, nil))
			}
		}
	}
	return pods
}

// newPod also names the pod NAME.example and SERVICE.example, in place of load balancers.
func (m *machine) newPod(name, service string, template core.PodTemplateSpec, claims []core.PersistentVolumeClaim) *pod {
	p := &pod{machine: m, name: name, template: template, volumes: map[string]string{}}
	p.namespace, p.ip = m.plugIn()
	m.write(m.path("hosts"), fmt.Sprintf("%s %s.%s %[2]s.example %[3]s.example\n", p.ip, name, service))
	owner := fmt.Sprint("0:", *template.Spec.SecurityContext.FSGroup)
	own := func(volume string) string {
		p.volumes[volume] = m.path("volumes", name, volume)
		m.run("sh", "-ec", "mkdir -p $0; chown $1 $0; chmod 2775 $0", p.volumes[volume], owner)
		return p.volumes[volume]
	}
	for _, claim := range claims {
		m.ok(os.Mkdir(filepath.Join(own(claim.Name), "lost+found"), 0o700))
	}
	for _, v := range template.Spec.Volumes {
		if v.ConfigMap != nil {
			p.volumes[v.Name] = m.path("maps", v.ConfigMap.Name)
			continue
		}
		items := v.Secret.Items
		if items == nil {
			for _, entry := range must(os.ReadDir(m.path("secrets", v.Secret.SecretName))) {
				items = append(items, core.KeyToPath{Key: entry.Name(), Path: entry.Name()})
			}
		}
		for _, item := range items { // behind links, as a kubelet lays them out
			m.run("install", "-D", fmt.Sprintf("-m%o", *v.Secret.DefaultMode), m.path("secrets", v.Secret.SecretName, item.Key), filepath.Join(own(v.Name), "..data", item.Path))
			m.ok(os.Symlink(filepath.Join("..data", item.Path), filepath.Join(p.volumes[v.Name], item.Path)))
		}
		m.run("chown", "-R", owner, p.volumes[v.Name])
	}
	return p
}

func (p *pod) spec(c core.Container, args ...string) *specs.Spec {
	s := p.machine.spec(args...)
	s.Hostname, s.Process.Cwd, s.Root.Readonly = p.name, cmp.Or(c.WorkingDir, s.Process.Cwd), *c.SecurityContext.ReadOnlyRootFilesystem
	s.Linux.Namespaces = append(s.Linux.Namespaces, specs.LinuxNamespace{Type: specs.NetworkNamespace, Path: p.namespace})
	s.Linux.Resources.Memory = &specs.LinuxMemory{Limit: new(c.Resources.Limits.Memory().Value())}
	var variables []string
	for _, v := range c.Env {
		switch from := v.ValueFrom; {
		case from == nil:
		case from.ResourceFieldRef != nil && from.ResourceFieldRef.Resource == "limits.memory":
			v.Value = fmt.Sprint(*s.Linux.Resources.Memory.Limit)
		case from.FieldRef.FieldPath == "metadata.name":
			v.Value = p.name
		}
		s.Process.Env, variables = append(s.Process.Env, v.Name+"="+v.Value), append(variables, "$("+v.Name+")", v.Value)
	}
	for _, v := range c.VolumeMounts {
		mount(s, filepath.Join(p.volumes[v.Name], strings.NewReplacer(variables...).Replace(v.SubPathExpr)), v.MountPath, v.ReadOnly)
	}
	return s
}

func (p *pod) main() core.Container { return p.template.Spec.Containers[0] }

func (p *pod) boot() {
	for _, c := range p.template.Spec.InitContainers {
		p.start(p.spec(c, c.Args...)).succeeds()
	}
	p.running = p.start(p.spec(p.main(), p.main().Args...))
}

// exec is kubectl's.
func (p *pod) exec(command string) string {
	p.Helper()
	return p.run("runc", append([]string{"--root", p.path("runc"), "exec", p.running.id}, strings.Fields(command)...)...)
}

func (p *pod) port(name string) string {
	ports := p.main().Ports
	return fmt.Sprint(p.ip, ":", ports[slices.IndexFunc(ports, func(port core.ContainerPort) bool { return port.Name == name })].ContainerPort)
}

var direct = &http.Client{Timeout: 10 * time.Second, Transport: new(http.Transport)}

func (p *pod) awaitProbes() {
	p.Helper()
	for _, probe := range []*core.Probe{p.main().StartupProbe, p.main().LivenessProbe, p.main().ReadinessProbe} {
		if probe == nil {
			continue
		}
		p.await(p.name+" passes "+probe.HTTPGet.Path, func() bool {
			response, err := direct.Get("http://" + p.port(probe.HTTPGet.Port.StrVal) + probe.HTTPGet.Path)
			return err == nil && response.Body.Close() == nil && response.StatusCode < 400
		})
	}
}

func bootAll(pods ...*pod) {
	for _, p := range pods {
		p.boot()
	}
	for _, p := range pods {
		p.awaitProbes()
	}
}
